#pragma once

// Which feed a site's channel carries when. docs/feeds.md has the rules, and lab/schedule checks
// this against a model of them.

#include "core/control/offers.h"

namespace lockstep {

/// Goes through a site's offers and switches in the order of their times, as the day does.
class Schedule {
 public:
  /// All that the turns to come depend on, besides the offers and switches to come.
  struct Standing {
    /// The switch that holds.
    std::optional<Turn> held;
    /// The last switch that took the channel off its matches. Those that had kicked off by then
    /// stay off it, except on that switch's feed.
    Turn blackout{.at = UtcTime::min()};
    /// The match that has the channel, if any.
    std::string match;
    /// The match that the held switch took off the channel, and `blackout` as it was before.
    std::optional<std::pair<std::string, Turn>> interrupted;

    bool operator==(const Standing&) const = default;
  };

  /// `feeds` are the site's, in its order. It stops after what happens at `end`.
  Schedule(std::span<const ChannelOffer> offers, std::span<const Turn> switches,
           std::span<const std::string> feeds, UtcTime end = UtcTime::max());

  [[nodiscard]] const std::vector<Turn>& turns() const { return turns_; }
  [[nodiscard]] const Standing& standing() const { return standing_; }

 private:
  /// The offers of one moment, the match with the best claim first.
  using Live = std::span<const ChannelOffer* const>;

  void obey(const Turn& order, Live live);
  void review(UtcTime now, Live live);
  /// Returns whether the switch still holds.
  bool hold(const Turn& order, UtcTime now, Live live);
  [[nodiscard]] bool may_air(const ChannelOffer& offer) const;
  [[nodiscard]] bool was_on(const std::string& feed, UtcTime now) const;
  void carry(const ChannelOffer& offer, UtcTime now);

  Standing standing_;
  std::vector<Turn> turns_;
};

/// The turns of an edge that takes `feeds`, after `first_feed` unless that is empty.
std::vector<Turn> schedule_of(const Decisions& decisions, std::string_view edge,
                              std::span<const std::string> feeds, const std::string& first_feed);

}  // namespace lockstep
