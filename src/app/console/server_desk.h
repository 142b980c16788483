#pragma once

#include "app/console/local_socket.h"

namespace lockstep {

/// A running server, as a command deals with it. Each call blocks until it is answered.
class ServerDesk {
 public:
  virtual ~ServerDesk() = default;
  virtual DeskAnswer ask(DeskRequest request) = 0;

  /// For each request; see DeskRequest::admitted.
  std::vector<AdmittedServer> admitted;
};

/// A node on this machine.
class LocalDesk final : public ServerDesk {
 public:
  explicit LocalDesk(std::filesystem::path state_dir) : state_dir_(std::move(state_dir)) {}

  DeskAnswer ask(DeskRequest request) override {
    request.admitted = admitted;
    return ask_node_for<DeskAnswer>(state_dir_, {Verb::kDesk, std::move(request)});
  }

 private:
  std::filesystem::path state_dir_;
};

}  // namespace lockstep
