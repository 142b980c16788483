#include "core/control/offers.h"

#include <algorithm>
#include <utility>

#include "core/account/spans.h"

namespace lockstep {
namespace {

constexpr Duration kLead = Rights::Match::kLead;

Spans spans_of(std::span<const Period> periods) {
  std::vector<Span> spans;
  spans.reserve(periods.size());
  for (const Period& period : periods) spans.push_back({period.from, period.until});
  return Spans(std::move(spans));
}

Spans trimmed(const Spans& times, Duration at_start, Duration at_end) {
  std::vector<Span> spans;
  for (const Span& span : times) spans.push_back({span.from + at_start, span.to - at_end});
  return Spans(std::move(spans));
}

/// A right that begins during a match counts once every site has had the time to draw the feed.
Spans usable_for(const Rights::Match& match, const Spans& granted) {
  const auto has_kick_off = [&](const Span& span) { return span.from <= match.period.from; };
  return granted.where(has_kick_off) | trimmed(granted, kLead, 0s);
}

void add_matches(const Decisions& decisions, std::span<const Rights::Match* const> matches,
                 NodeId edge, const std::string& feed, std::vector<ChannelOffer>& offers) {
  const Spans granted = spans_of(decisions.rights().grants_of_feed(edge, feed));
  for (const Rights::Match* match : matches) {
    const bool is_bought = decisions.rights().has_match(edge, match->name);
    if (!is_bought && granted.empty()) continue;
    const std::vector<Period> breaks = breaks_in(decisions.facts(), feed, match->name);
    const Spans on = spans_of(std::array{match->period}) - spans_of(breaks);
    for (const auto& [from, to] : is_bought ? on : (on & usable_for(*match, granted))) {
      const bool resumes = std::ranges::count(breaks, from, &Period::until) > 0;
      // A timed right lacks its last frames, so no twin can tell that it has stopped on the last.
      const bool is_cut_short = to != on.after(from)->to;
      offers.push_back({match->name, match->period.from, feed, {from, to}, resumes, is_cut_short});
    }
  }
}

/// The times in which the edge draws the feed.
Spans times_drawn(const Decisions& decisions, NodeId edge, const std::string& feed) {
  const Spans granted = spans_of(decisions.rights().grants_of_feed(edge, feed));
  std::vector<Span> drawn(granted.begin(), granted.end());
  for (const Rights::Match* match : decisions.matches_on(feed)) {
    if (!decisions.rights().has_match(edge, match->name)) continue;
    const Spans off = spans_of(breaks_in(decisions.facts(), feed, match->name));
    std::ranges::copy(spans_of(std::array{match->right()}) - trimmed(off, 0s, kLead),
                      std::back_inserter(drawn));
  }
  return Spans(std::move(drawn));
}

/// A feed that was to carry a match anyway is in hand at every site.
UtcTime start_after(UtcTime date, std::span<const ChannelOffer* const> unfinished,
                    const ChannelOffer& offer) {
  const UtcTime from = std::max(offer.period.from, date);
  if (!offer.is_match()) return from;
  UtcTime in_hand = date + kLead;
  for (const ChannelOffer* former : unfinished) {
    if (former->is_match() && former->feed == offer.feed && former->period.until > from)
      in_hand = std::min(in_hand, former->period.from);
  }
  return std::max(from, in_hand);
}

}  // namespace

std::vector<ChannelOffer> offers_by_table(const Decisions& decisions, const MatchesByFeed& matches,
                                          std::string_view edge, std::span<const std::string> feeds,
                                          std::span<const Turn> switches) {
  const std::set<std::string_view> taken(feeds.begin(), feeds.end());
  std::vector<ChannelOffer> offers;
  for (const auto& [feed, its] : matches) {
    if (taken.contains(feed)) add_matches(decisions, its, node_id(edge), feed, offers);
  }
  std::set<std::string> named;
  for (const Turn& order : switches) named.insert(order.feed);
  for (const std::string& feed : named) {
    for (const auto& [from, to] : times_drawn(decisions, node_id(edge), feed))
      offers.push_back({.feed = feed, .period = {from, to}});
  }
  return offers;
}

std::vector<ChannelOffer> offers_after(const PastFact& past, std::span<const ChannelOffer> by_table,
                                       std::span<const Turn> switches) {
  // A feed's own past matters only from a switch to it on, and is not stored before that.
  const auto has_past = [&](const ChannelOffer& offer) {
    return offer.is_match() || std::ranges::any_of(switches, [&](const Turn& order) {
             return order.feed == offer.feed && order.at <= past.date;
           });
  };
  std::vector<ChannelOffer> offers;
  std::vector<const ChannelOffer*> unfinished;
  // The places of those that last until the change, since the table may go on with them.
  std::vector<size_t> open;
  for (const ChannelOffer& former : past.offers) {
    if (former.period.until > past.date) unfinished.push_back(&former);
    const UtcTime until = std::min(former.period.until, past.date);
    if (!has_past(former) || former.period.from >= until) continue;
    if (until == past.date) open.push_back(offers.size());
    offers.emplace_back(former).period.until = until;
  }
  for (ChannelOffer offer : by_table) {
    const UtcTime start =
        has_past(offer) ? start_after(past.date, unfinished, offer) : offer.period.from;
    if (std::exchange(offer.period.from, start) != start) offer.resumes = false;
    if (offer.period.from >= offer.period.until) continue;
    const auto goes_on = [&](size_t place) {
      const ChannelOffer& former = offers[place];
      return former.period.until == offer.period.from && former.feed == offer.feed &&
             former.match == offer.match && former.kick_off == offer.kick_off;
    };
    if (const auto former = std::ranges::find_if(open, goes_on); former != open.end()) {
      offers[*former].period.until = offer.period.until;
      offers[*former].is_withdrawn = false;
    } else {
      offers.push_back(std::move(offer));
    }
  }
  std::ranges::sort(offers);
  return offers;
}

}  // namespace lockstep
