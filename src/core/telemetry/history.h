// What has happened to one node, as an operator would tell it: a stall and its resume are one
// outage with a length, and the pieces of a long gap are one gap. Each node has a history of its
// own, so a node that floods the source with news pushes out nobody else's.
#pragma once

#include <memory>
#include <vector>

#include "core/telemetry/entry.h"

namespace lockstep {

/// The node has stopped answering the source.
inline constexpr std::string_view kSilentEpisode = "silent";
inline constexpr std::string_view kStallEpisode = "stall";
/// None of a site's hosts delivers.
inline constexpr std::string_view kDarkEpisode = "dark";

inline bool is_outage(const Entry& entry) {
  return entry.kind == kSilentEpisode || entry.kind == kStallEpisode || entry.kind == kDarkEpisode;
}

struct Episode {
  Entry entry;
  /// An outage that is not over, so that `entry.to` means nothing yet.
  bool ongoing = false;
};

/// Oldest first. Neither the list nor its episodes ever change, so other threads can read them.
using Episodes = std::shared_ptr<const std::vector<std::shared_ptr<const Episode>>>;

class History {
 public:
  /// Keeps the newest `limit` episodes.
  void add(const Entry& entry, size_t limit);
  /// Ends the outage of this kind, if there is one.
  void end(std::string_view kind, UtcTime date);

  [[nodiscard]] const Episodes& episodes() const { return episodes_; }
  /// Whether an outage of this kind has begun and not ended.
  [[nodiscard]] bool is_ongoing(std::string_view kind) const {
    const Episode* newest = find(kind);
    return newest != nullptr && newest->ongoing;
  }
  /// Stalls and silences, including those that the list has forgotten. One cause may bring both,
  /// and they then count as one.
  [[nodiscard]] std::uint32_t outages() const { return outages_; }

 private:
  using List = std::vector<std::shared_ptr<const Episode>>;

  /// The newest of this kind.
  [[nodiscard]] const Episode* find(std::string_view kind) const;
  void replace(const Episode* old, Episode fresh);

  inline static const Episodes kNone = std::make_shared<const List>();

  Episodes episodes_ = kNone;
  std::uint32_t outages_ = 0;
};

}  // namespace lockstep
