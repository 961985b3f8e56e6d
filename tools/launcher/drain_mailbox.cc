#include "launcher/drain_mailbox.h"

#include "base/digest.h"

namespace halyard::launcher {

DrainMailbox::DrainMailbox(Loop& loop, const Self& self, std::function<void(HostIndex)> on_request)
    : file_(make_memory_file(MailboxHeader::kFileName, sizeof(MailboxHeader) + self.options.hosts)),
      mapping_(file_, Mapping::Access::kReadWrite),
      watch_(loop, pipe_.read.get(), [this, hosts = self.options.hosts, on_request = std::move(on_request)] {
        HostIndex host = 0;
        if (read(pipe_.read.get(), &host, sizeof host) == sizeof host && host < hosts) on_request(host);
      }) {
  header().secret_digest = digest(std::as_bytes(std::span(self.settings.secret)));
  header().hosts = self.options.hosts;
  header().pipe = pipe_.write.get();
}

}  // namespace halyard::launcher
