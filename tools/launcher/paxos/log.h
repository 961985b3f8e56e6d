// One launcher's copy of the record, and the latest entries, for those that are behind.
#pragma once

#include <deque>

#include "launcher/paxos/messages.h"
#include "launcher/record/thresholds.h"

namespace halyard::launcher::record {

class Log {
 public:
  const Record& record() const { return record_; }
  Version version() const { return record_.version; }  // zero while there is no copy

  void append(Entry entry) {
    advance(record_, entry);
    if (entries_.size() == kEntriesKept) entries_.pop_front();
    entries_.push_back(std::move(entry));
  }

  void learn(Record whole) {
    if (whole.version <= version()) return;
    record_ = std::move(whole);
    entries_.clear();
  }

  void learn(News news, Version last) {
    if (version() == 0 || last <= version() || last - version() > news.entries.size()) return;
    for (Entry& entry : std::span(news.entries).last(last - version())) append(std::move(entry));
  }

  bool has_news_since(Version theirs) const { return theirs > 0 && version() - theirs <= entries_.size(); }
  News news_since(Version theirs) const { return {{entries_.end() - (version() - theirs), entries_.end()}}; }

 private:
  Record record_;
  std::deque<Entry> entries_;
};

}  // namespace halyard::launcher::record
