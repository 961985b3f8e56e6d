#include "launcher/world/contact_logs.h"

namespace halyard::launcher {
namespace {

void add_log_to(record::Contacts& contacts, const ContactLog& log) {
  contacts.may_have_finalized |= log.finalizing_since() != kLongAgo;
  for (HostIndex host = 0; host < log.hosts(); ++host) {
    if (log.heard_at(host) == kLongAgo) continue;
    Time& known = contacts.heard_at.try_emplace(host, kLongAgo).first->second;
    known = std::max(known, log.heard_at(host));
  }
}

}  // namespace

// A log that cannot be used stays missing. So does one by another clock, as in a container.
bool ContactLogs::add(Rank rank, const Fd& file, Time now) {
  std::optional<ContactLog> log = ContactLog::open(file);
  if (!log || log->started_at() < began_at_ || log->started_at() > now) return false;
  if (const auto earlier = logs_.find(rank); earlier != logs_.end()) add_log_to(earlier_, earlier->second);
  logs_.insert_or_assign(rank, std::move(*log));
  added_ += 1;
  return true;
}

record::Contacts ContactLogs::read(size_t tables_given) const {
  record::Contacts contacts = earlier_;
  contacts.is_partial = !has_all(tables_given);
  for (const auto& [rank, log] : logs_) add_log_to(contacts, log);
  return contacts;
}

}  // namespace halyard::launcher
