#pragma once

#include <filesystem>

#include "app/ops/settings.h"
#include "lab/world/world.h"

namespace lockstep::lab {

/// What goes into one node's configuration file.
struct NodeFile {
  std::string name;
  Role role = Role::kEdge;
  /// Its `join` is unused, since hosts may have names.
  NodeSettings settings;
  FeedSettings feed;
  std::string listen;
  std::vector<std::string> join;
  /// A source's input, or an edge's output.
  std::string feed_url;
  StatusSettings status;
  /// Serves viewers without a token, if given.
  std::optional<Address> viewers_listen;
};

/// All that the scenario lets a node be told. `place_of` gives "HOST:PORT".
NodeFile describe_node(const World& world, NodeIndex node, const std::string& feed_url,
                       const std::function<std::string(NodeLine)>& place_of);

/// Writes NAME.toml and NAME.key, over any that are there.
void write_node(const std::filesystem::path& folder, const NodeFile& file,
                const Credentials& credentials);

}  // namespace lockstep::lab
