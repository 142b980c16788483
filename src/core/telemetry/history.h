// What has happened to one node or site, as an operator would tell it: a stall and its resume are
// one outage with a length, and the pieces of a long gap are one gap. Each has a history of its
// own, so a node that floods the source with news pushes out nobody else's.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "core/account/entry.h"

namespace lockstep {

/// The node has stopped answering the source.
inline constexpr std::string_view kSilentEpisode = "silent";
/// The subject of such an episode, if the node has not answered since it came to be expected.
inline constexpr std::string_view kNeverHeard = "never heard";
inline constexpr std::string_view kStallEpisode = "stall";
inline constexpr std::string_view kRestartedEpisode = "restarted";
/// None of a site's hosts delivers.
inline constexpr std::string_view kDarkEpisode = "dark";
/// Nobody has accounted for these frames.
inline constexpr std::string_view kUnrecordedEpisode = "unrecorded";
/// The source has started, and knows of earlier times only what another source tells it.
inline constexpr std::string_view kStartedEpisode = "started";

inline bool is_outage(const Entry& entry) {
  return entry.kind == kSilentEpisode || entry.kind == kStallEpisode || entry.kind == kDarkEpisode;
}

struct Episode {
  Entry entry;
  /// An outage that is not over, so that `entry.to` means nothing yet.
  bool ongoing = false;

  /// Where there is no room for all, the lightest go first.
  [[nodiscard]] int weight() const {
    if (ongoing) return 2;
    return is_outage(entry) || entry.to >= entry.from + 1s || entry.kind == kStartedEpisode ? 1 : 0;
  }
};

/// Oldest first. Neither the list nor its episodes ever change, so other threads can read them.
using Episodes = std::shared_ptr<const std::vector<std::shared_ptr<const Episode>>>;

class History {
 public:
  /// Keeps `limit` episodes. An outage that has no length yet goes on until end().
  void add(const Entry& entry, size_t limit) { add_all({&entry, 1}, limit); }
  void add_all(std::span<const Entry> entries, size_t limit);
  /// Ends the outage of this kind, if there is one.
  void end(std::string_view kind, UtcTime date);

  [[nodiscard]] const Episodes& episodes() const { return episodes_; }
  /// Whether an outage of this kind has begun and not ended.
  [[nodiscard]] bool is_ongoing(std::string_view kind) const;
  /// Including those that the list has forgotten. One cause may bring both a stall and a silence,
  /// and they then count as one.
  [[nodiscard]] std::uint32_t outages() const { return outages_; }

 private:
  using List = std::vector<std::shared_ptr<const Episode>>;

  /// A stall's beginning, its new cause or its end.
  struct Turn {
    std::shared_ptr<const Episode> told;
    bool began_outage = false;
  };
  using Turns = std::vector<Turn>;

  void add_turn(List& list, const Entry& entry);
  void add_to(List& list, const Entry& entry);

  inline static const Episodes kNone = std::make_shared<const List>();
  inline static const auto kNoTurns = std::make_shared<const Turns>();

  Episodes episodes_ = kNone;
  /// The last few, by date. A source that has restarted hears a node's newest entries before its
  /// older ones, so the stalls are made afresh from these when one comes out of order.
  std::shared_ptr<const Turns> turns_ = kNoTurns;
  std::uint32_t outages_ = 0;
};

/// Drops the lightest of `episodes`, and of those the oldest, until `limit` are left.
void keep_weightiest(std::vector<std::shared_ptr<const Episode>>& episodes, size_t limit);

}  // namespace lockstep
