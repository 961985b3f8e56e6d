// A launcher's hello names whom it means to call, so that a stranger who listens at one address cannot pass the call on
// to another.
#pragma once

#include "launcher/core/contact.h"
#include "launcher/mesh/hub_address.h"
#include "path/handshake.h"

namespace halyard::launcher::mesh {

// No network lies between, so a refused call does show that the launcher has gone.
bool is_on_loopback(const Contact& contact);

// Messages in one lane never wait behind those in the other.
enum class Lane : uint8_t { kControl, kBulk };

// The hello from one launcher of a job to another.
struct MeshCall {
  JobId job = 0;
  Token from = kNoToken;  // none if the caller only wants to see whether the callee is still there
  Token to = kNoToken;
  Lane lane = Lane::kControl;
  bool replaces = false;  // the caller's connection is stuck, so the callee should leave it too
  Sealing sealing = Sealing::kEncrypted;

  static MeshCall of(const Hello& hello);
  Hello hello() const;
};

// `entry` is the one of --rendezvous that gave the address.
Hello hello_to_hub(const SocketAddress& dialled, const HubAddress& entry, Sealing sealing);
// The caller is of another version, in its handshake or in what it would say to a hub.
bool is_of_other_version(const Hello& hello);

// Which calls one hub takes. One that arrives at the address that was dialled is always for it. But a router or a
// Kubernetes service may translate an entry of --rendezvous, and hosts may spell an entry differently. So a call for
// an entry is refused only if this hub knows that entry to be another hub's.
class CalleeCheck {
 public:
  CalleeCheck(std::span<const HubAddress> listed, const HubAddress& served);

  bool operator()(const Hello& hello, const SocketAddress& local_end) const;

 private:
  std::vector<uint64_t> other_entries_;
};

}  // namespace halyard::launcher::mesh
