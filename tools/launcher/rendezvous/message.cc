#include "launcher/rendezvous/message.h"

#include "base/digest.h"
#include "base/error.h"

namespace halyard::launcher {

void encoding::fail_malformed() { fail(HALYARD_LAUNCH_FAILED, "a malformed message came from another launcher"); }

}  // namespace halyard::launcher

namespace halyard::launcher::rendezvous {

using encoding::Length;

// Only a digest of the work is sent, since a command line may hold things that should stay off the wire.
Join join_of(const Self& self, SessionId session) {
  const std::string& work = self.options.work;
  return {.ranks = self.options.ranks,
          .hosts = self.options.hosts,
          .host = self.host,
          .token = self.token,
          .session = session,
          .version = self.placement ? self.placement->version() : placement::kNoVersion,
          .work = work.empty() ? 0 : digest(std::as_bytes(std::span(work))),
          .failure_timeout = self.settings.failure_timeout.count()};
}

Bytes encode(Message message) {
  Bytes out(sizeof(Length));
  encoding::put(out, message);
  const auto length = static_cast<Length>(out.size() - sizeof(Length));
  std::ranges::copy(bytes_of(length), out.begin());
  return out;
}

std::optional<Message> decode(ByteView& bytes) {
  if (bytes.size() < sizeof(Length)) return std::nullopt;
  ByteView in = bytes;
  Length length = 0;
  encoding::take(in, length);
  if (length > kLongestMessage) encoding::fail_malformed();
  if (length > in.size()) return std::nullopt;
  bytes = in.subspan(length);
  in = in.first(length);

  Message message;
  encoding::take(in, message);
  const auto check_topic = [](const auto* body) {
    if (body && static_cast<size_t>(body->topic) >= kTopics) encoding::fail_malformed();
  };
  check_topic(std::get_if<Gather>(&message));
  check_topic(std::get_if<Absence>(&message));
  if (!in.empty()) encoding::fail_malformed();
  return message;
}

}  // namespace halyard::launcher::rendezvous
