#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "app/config/lines.h"
#include "app/ops/settings.h"
#include "app/viewers/settings.h"
#include "core/feed/symbol.h"
#include "core/node/settings.h"
#include "os/io/stream_url.h"
#include "os/net/socket_address.h"

namespace lockstep {

inline constexpr std::uint16_t kDefaultPort = 7000;
inline constexpr Duration kLeastLatency = kMinLatency;
inline constexpr Duration kMostLatency = kMaxLatency;

/// A node's file, and the key file that it names.
struct Config {
  /// Absolute, as are the other paths.
  std::filesystem::path file;
  std::filesystem::path key_file;
  std::filesystem::path state_dir;
  Credentials credentials;

  /// Its `join` is left empty, since names are looked up while the node runs.
  NodeSettings node;
  FeedSettings feed;
  std::vector<HostPort> join;
  /// What `node.public_address` was looked up from.
  std::optional<HostPort> public_name;
  Address listen;
  /// Empty unless the file lists them.
  std::vector<LineConfig> lines;
  bool realtime = true;

  /// A source has one.
  std::optional<StreamUrl> input;
  std::vector<StreamUrl> outputs;
  std::optional<ViewerSettings> viewers;
  StatusSettings status;

  [[nodiscard]] const std::string& name() const { return credentials.certificate.name; }
  [[nodiscard]] Role role() const { return credentials.certificate.role; }
};

/// Throws std::runtime_error, with a line for each mistake that gives its place and its cure.
Config read_config(const std::filesystem::path& file);

/// The keys whose values differ, of those that a running node cannot take up.
std::vector<std::string_view> keys_needing_restart(const Config& running, const Config& fresh);

}  // namespace lockstep
