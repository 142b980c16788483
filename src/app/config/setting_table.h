#pragma once

// When each key of a node's file takes effect. Everything that depends on that reads this one
// table, so no key can be half in force, or be missing from what a host goes back to.

#include <functional>
#include <span>

#include "app/config/config.h"

namespace lockstep {

struct SettingRow {
  enum Trait : std::uint8_t {
    /// An applied plan leaves it to the host's own file.
    kOwnFile = 1U << 0U,
    /// An address of the host's, which another program may have taken.
    kAddress = 1U << 1U,
    /// With a wrong value the host may lose its set.
    kLinks = 1U << 2U,
    /// A new program keeps the old one's capture times.
    kTimes = 1U << 3U,
  };

  /// With its table, as "viewers.listen". Those of a feed stand alone.
  std::string_view key;
  unsigned traits = 0;
  /// For a key that waits for a restart: puts the running value back into `fresh`, and returns
  /// whether that has changed anything. A reload takes up the keys that have neither.
  std::function<bool(const Config& running, Config& fresh)> hold;
  std::function<bool(const FeedSettings& running, FeedSettings& fresh)> hold_in_feed;

  [[nodiscard]] bool has(Trait trait) const { return (traits & trait) != 0; }
};

std::span<const SettingRow> setting_rows();

/// What a node runs with once it has read `fresh`.
struct ConfigInForce {
  ConfigInForce(const Config& running, Config fresh);

  Config config;
  /// The keys that keep their running values, as the operator is told of them.
  std::vector<std::string> waiting;
};

inline std::vector<std::string> keys_needing_restart(const Config& running, const Config& fresh) {
  return ConfigInForce(running, fresh).waiting;
}

/// Of one of those keys.
bool bears_on_links(const std::string& key);
bool rules_out_upgrade(const std::string& key);

}  // namespace lockstep
