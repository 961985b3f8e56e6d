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
  const auto is_guest = [&](Rank rank) { return self.options.host_of(rank) != self.host; };
  const bool is_holder = self.placement && self.host != kNoHost;
  return {.ranks = self.options.ranks,
          .hosts = self.options.hosts,
          .host = self.host,
          .token = self.token,
          .session = session,
          .version = self.placement ? self.placement->version() : placement::kNoVersion,
          .work = work.empty() ? 0 : digest(std::as_bytes(std::span(work))),
          .failure_timeout = self.settings.failure_timeout.count(),
          .guests = is_holder
                        ? static_cast<uint32_t>(std::ranges::count_if(self.placement->ranks_on(self.host), is_guest))
                        : 0};
}

Bytes launchers_part(const placement::Holder& holder, std::optional<InputCopy> input) {
  Bytes part;
  if (input) encoding::put(part, *input);
  std::ranges::copy(bytes_of(holder), std::back_inserter(part));
  return part;
}

Bytes encode(Message message) {
  Bytes out(sizeof(Length));
  encoding::put(out, message);
  const auto length = static_cast<Length>(out.size() - sizeof(Length));
  std::ranges::copy(bytes_of(length), out.begin());
  return out;
}

std::optional<size_t> encoded_size(ByteView bytes) {
  if (bytes.size() < sizeof(Length)) return std::nullopt;
  Length length = 0;
  encoding::take(bytes, length);
  if (length > kLongestMessage) encoding::fail_malformed();
  return sizeof(Length) + length;
}

std::optional<Message> decode(ByteView& bytes) {
  const std::optional<size_t> size = encoded_size(bytes);
  if (!size || *size > bytes.size()) return std::nullopt;
  ByteView in = bytes.first(*size).subspan(sizeof(Length));
  bytes = bytes.subspan(*size);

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
