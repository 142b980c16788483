#pragma once

#include <toml++/toml.h>

#include <filesystem>

#include "app/config/status_settings.h"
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
  /// If it has several: this host's address on each line, and where others reach that, if
  /// elsewhere.
  std::vector<std::pair<std::string, std::string>> lines;
  /// A source's inputs, or an edge's outputs, by the feed's name. The main feed comes first.
  std::vector<std::pair<std::string, std::string>> feeds;
  std::vector<std::string> priority;
  /// The output of an edge's channel, which begins with the main feed; or empty.
  std::string channel;
  /// A source's clip for the main feed, or empty.
  std::string slate;
  /// For a source: the table of rights, if there is one.
  RightsFile rights;
  StatusSettings status;
  /// Serves viewers without a token, if given.
  std::optional<Address> viewers_listen;
};

/// All that the scenario lets a node be told, but for `listen` and `lines`. `url_of` gives its
/// input or output for a feed, and `places_of` a node's "HOST:PORT" on each line.
NodeFile describe_node(const World& world, NodeIndex node,
                       const std::function<std::string(size_t feed)>& url_of,
                       const std::function<std::vector<std::string>(NodeIndex)>& places_of);

/// The keys that concern the host alone, and no other node or feed.
toml::table host_table(const NodeFile& file);

std::string toml_of(const NodeFile& file);

/// Adds nothing if the list is empty.
void add_list(toml::table& table, std::string_view key, const std::vector<std::string>& list);

/// Writes NAME.toml, NAME.key and any NAME.rights, over any that are there.
void write_node(const std::filesystem::path& folder, const NodeFile& file,
                const Credentials& credentials);

}  // namespace lockstep::lab
