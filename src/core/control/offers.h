#pragma once

// What a site's channel could carry, and when. The table of rights can only say that of the future,
// since it forgets what it said before. So the offers up to the last change that bore on them come
// from the fact host/EDGE/past, and the rest from the table.

#include "core/base/turn.h"
#include "core/control/decisions.h"

namespace lockstep {

/// An unbroken stretch in which a site has a match on one feed.
struct ChannelOffer {
  /// Empty if it is the site's right to a feed that a switch names.
  std::string match;
  UtcTime kick_off{};
  std::string feed;
  Period period;
  /// The match had ended, and an `extend` has brought it back.
  bool resumes = false;
  /// As in Turn.
  bool is_withdrawn = false;

  [[nodiscard]] bool is_match() const { return !match.empty(); }
  auto operator<=>(const ChannelOffer&) const = default;
  static auto fields(auto& self) {
    return std::tie(self.match, self.kick_off, self.feed, self.period, self.resumes,
                    self.is_withdrawn);
  }
};

/// An edge's offers as they stood just before a change, as far as they still matter.
struct PastFact {
  /// The date of the change.
  UtcTime date{};
  std::vector<ChannelOffer> offers;

  static std::string key(std::string_view edge) { return fact::key(fact::kForHost, edge, "past"); }
  /// An empty one if no change has borne on the edge's past.
  static PastFact of(const FactMap& facts, std::string_view edge) {
    return facts.get<PastFact>(key(edge)).value_or(PastFact{});
  }
  static auto fields(auto& self) { return std::tie(self.date, self.offers); }
};

/// By the table alone: those of its `matches` that are on `feeds`, and the rights to the feeds of
/// `switches`.
std::vector<ChannelOffer> offers_by_table(const Decisions& decisions, const MatchesByFeed& matches,
                                          std::string_view edge, std::span<const std::string> feeds,
                                          std::span<const Turn> switches);

/// The offers of `past` until its date, and of the table from then on. A match that the change
/// brought is offered only once every site has had the time to draw its feed.
std::vector<ChannelOffer> offers_after(const PastFact& past, std::span<const ChannelOffer> by_table,
                                       std::span<const Turn> switches);

}  // namespace lockstep
