#pragma once

// Which feed a site's channel carries when. docs/feeds.md has the rules, and lab/schedule checks
// this against a model of them.

#include "core/control/offers.h"

namespace lockstep {

/// Goes through a site's offers and switches in the order of their times, as the day does.
class Schedule {
 public:
  /// Until 0.5.0 a switch to another match barred those that were waiting too. Servers of all
  /// releases must store the same past for a rights file, so they still work that out by this rule.
  enum class Waiting : std::uint8_t { kGoesOn, kIsBarred };

  /// The last switch that took the channel off its matches. Those that had kicked off by then stay
  /// off it, except on that switch's feed.
  struct Blackout {
    Turn order{.at = UtcTime::min()};
    /// It only went to another match, so these go on waiting: each kick-off, with a feed.
    std::set<std::pair<UtcTime, std::string>> spared;

    bool operator==(const Blackout&) const = default;
  };

  /// All that the turns to come depend on, besides the offers and switches to come.
  struct Standing {
    /// The switch that holds.
    std::optional<Turn> held;
    Blackout blackout;
    /// The match that has the channel, if any.
    std::string match;
    /// The match that the held switch took off the channel, and `blackout` as it was before.
    std::optional<std::pair<std::string, Blackout>> interrupted;

    bool operator==(const Standing&) const = default;
  };

  /// `feeds` are the site's, in its order. It stops after what happens at `end`.
  Schedule(std::span<const ChannelOffer> offers, std::span<const Turn> switches,
           std::span<const std::string> feeds, UtcTime end = UtcTime::max(),
           Waiting waiting = Waiting::kGoesOn);

  [[nodiscard]] const std::vector<Turn>& turns() const { return turns_; }
  [[nodiscard]] const Standing& standing() const { return standing_; }

 private:
  /// The offers of one moment, the match with the best claim first.
  using Live = std::span<const ChannelOffer* const>;

  void obey(const Turn& order, Live live);
  [[nodiscard]] Blackout blackout_by(const Turn& order, Live live) const;
  void review(UtcTime now, Live live);
  /// Returns whether the switch still holds.
  bool hold(const Turn& order, UtcTime now, Live live);
  [[nodiscard]] bool may_air(const ChannelOffer& offer) const;
  [[nodiscard]] bool was_on(const std::string& feed, UtcTime now) const;
  void carry(const ChannelOffer& offer, UtcTime now);

  Waiting waiting_;
  Standing standing_;
  std::vector<Turn> turns_;
};

/// The turns of an edge that takes `feeds`, after `first_feed` unless that is empty.
std::vector<Turn> schedule_of(const Decisions& decisions, std::string_view edge,
                              std::span<const std::string> feeds, const std::string& first_feed);

}  // namespace lockstep
