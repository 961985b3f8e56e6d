#include "notes.h"

#include <pthread.h>
#include <stdlib.h>

typedef struct Entry {
  struct Entry* next;
  const void* handle;
  max_align_t notes[];
} Entry;

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static Entry* entries;

// The link that leads to the object's entry, or else the NULL at the end of the list.
static Entry** link_to(const void* handle) {
  Entry** link = &entries;
  while (*link && (*link)->handle != handle) link = &(*link)->next;
  return link;
}

void* resize_notes(const void* handle, size_t bytes) {
  pthread_mutex_lock(&mutex);
  Entry** link = link_to(handle);
  Entry* next = *link ? (*link)->next : NULL;
  Entry* entry = realloc(*link, sizeof *entry + bytes);
  if (entry) {
    entry->next = next;
    entry->handle = handle;
    *link = entry;
  }
  pthread_mutex_unlock(&mutex);
  return entry ? entry->notes : NULL;
}

void* notes_of(const void* handle) {
  pthread_mutex_lock(&mutex);
  Entry* entry = *link_to(handle);
  pthread_mutex_unlock(&mutex);
  return entry ? entry->notes : NULL;
}

void drop_notes(const void* handle) {
  pthread_mutex_lock(&mutex);
  Entry** link = link_to(handle);
  Entry* entry = *link;
  if (entry) *link = entry->next;
  pthread_mutex_unlock(&mutex);
  free(entry);
}
