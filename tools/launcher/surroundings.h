// What a Shutdown acts on in a real launcher.
#pragma once

#include "launcher/mesh/mesh.h"
#include "launcher/shutdown.h"
#include "launcher/world/world_part.h"

namespace halyard::launcher {

class Surroundings final : public Shutdown::Surroundings {
 public:
  Surroundings(const Host& host, mesh::Mesh& mesh, Worlds& worlds) : host_(host), mesh_(mesh), worlds_(worlds) {}

  bool has_ranks() const override;
  bool keeps_checkpoints() const override;
  bool was_aborted() const override;
  std::vector<const record::WorldReport*> reports() const override;
  bool is_gone(Token launcher) const override { return mesh_.is_gone(launcher); }
  bool has_relayed_since(Time time) const override { return host_.relay.has_served_since(time); }

  void signal_ranks(int signal) override;
  void give_notice(const Cause& notice, int signal, Time now) override;
  void cut_core_dumps_short() override;
  void send(Token launcher, Bytes message) override { mesh_.send(launcher, Channel::kEnding, std::move(message)); }
  void say(const std::string& text) override { host_.output.say(text); }

 private:
  const Host& host_;
  mesh::Mesh& mesh_;
  Worlds& worlds_;
};

}  // namespace halyard::launcher
