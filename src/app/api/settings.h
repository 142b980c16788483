#pragma once

#include <filesystem>

#include "core/crypto/credentials.h"
#include "os/net/socket_address.h"

namespace lockstep {

/// The API's file. Its paths are absolute.
struct ApiSettings {
  HostPort listen;
  std::filesystem::path certificate;
  std::filesystem::path certificate_key;
  std::filesystem::path key;
  std::filesystem::path state_dir;
  /// Each may be empty.
  std::filesystem::path node;
  std::filesystem::path plan;
  /// Known after consult_node().
  std::filesystem::path node_state_dir;
  bool is_node_a_source = false;

  std::vector<HostPort> servers;
  std::vector<HostPort> status_ports;
  std::vector<std::filesystem::path> records;

  /// Adds what the file `node` says to those three lists.
  void consult_node();
  /// It is read for each use, so that a renewed one needs no restart. Throws std::runtime_error,
  /// also for the admitting key.
  [[nodiscard]] Credentials load_key() const;
};

/// Throws std::runtime_error, with a line for each mistake.
ApiSettings read_api_settings(const std::filesystem::path& file);

}  // namespace lockstep
