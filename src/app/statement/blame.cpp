#include "app/statement/blame.h"

#include <ranges>

#include "core/base/taker_name.h"

namespace lockstep {
namespace {

using enum Blame;

/// Two hosts' outages that begin within this are one event.
constexpr Duration kTogether = 1s;
/// A receiver that hangs up throws away what it holds, so its gap begins before that is seen.
constexpr Duration kMostHeld = 3s;
/// An edge that was cut off across a change of source gives the change as the cause of it all. No
/// change takes longer than the first of these, and other sites may play on through the second.
constexpr Duration kLongestTakeover = 15s;
constexpr Duration kLongestSeamOfSources = 2s;
/// A receiver that is away for longer after we have ended its connection has a fault of its own
/// too.
constexpr Duration kTimeToCallAgain = 10s;
/// Frames are taken to be evenly spaced, so the times of two gaps in a row may overlap this much.
constexpr Duration kOverlapOfNeighbours = 10ms;
/// A host that is killed takes its last entries with it, and others may be on their way.
constexpr Duration kLongestUntold = 30s;

struct Verdict {
  Blame blame = kUnknown;
  std::string_view evidence;
};

bool has_any_cause(const Run& gap, std::initializer_list<Cause> causes) {
  return std::ranges::any_of(causes, [&](Cause one) { return gap.has_cause(one); });
}

/// But for the difference in how two records date a frame.
bool covers(const Spans& time, Span span) {
  span.to = std::max(span.to, span.from + 1ms);
  return (span - time).total() <= std::min(kSliver, span.length() / 2);
}

Spans gaps_where(const Account& account, const auto& test) {
  std::vector<Span> spans;
  for (const Run& gap : account.gaps) {
    if (test(gap)) spans.push_back(gap.span);
  }
  return Spans(std::move(spans), 1ms);
}

Spans outages_of(const Account& account) {
  return (spans_of(account.gaps) | account.unrecorded_spans | account.unknown_spans)
      .closed(kSliver);
}

/// The unbroken outage that holds the middle of `span`, or else `span`.
Span outage_around(const Spans& outages, const Span& span) {
  const UtcTime middle = span.from + (span.length() / 2);
  const auto outage = outages.after(middle);
  return outage != outages.end() && outage->from <= middle ? *outage : span;
}

/// What the record of one of the site's hosts shows.
struct HostEvidence {
  HostEvidence(const HostReport& host, const Airtime::Times& feed)
      : outages(outages_of(host.account)),
        unrecorded(host.account.unrecorded_spans),
        frozen(gaps_where(host.account,
                          [](const Run& gap) { return gap.has_cause(Cause::kTooLate); })) {
    const Spans lapses =
        gaps_where(host.account, [](const Run& gap) { return gap.cause != kNoOutputTookIt; });
    is_taker(host.name) ? read_hub(lapses, feed) : read_own_host(host.account);
    for (const Account& output : std::views::values(host.outputs)) read_output(output, lapses);
  }

  Spans outages;
  Spans unrecorded;
  Spans frozen;
  /// It is our hub, and lacked the frames or was down.
  Spans hub_failed;
  /// It is the site's, and had the frames or was frozen.
  Spans stalled;
  /// A receiver had hung up, and that began the outage.
  Spans left;

 private:
  void read_hub(const Spans& lapses, const Airtime::Times& feed) {
    hub_failed = lapses;
    // A hub gets the feed by the way that it reports by.
    for (const Span& silence : unrecorded.longer_than(kLongestUntold))
      hub_failed = hub_failed | (Span{silence.from + kLongestUntold, silence.to} & feed.on_air);
  }

  // For some seconds after a freeze an edge blames all on that. So any other cause in the same
  // outage casts doubt on it.
  void read_own_host(const Account& account) {
    const Spans late = gaps_where(account, [](const Run& gap) {
      return !gap.is_estimate && has_any_cause(gap, {Cause::kTooLate, Cause::kWritesQueued});
    });
    const Spans others = gaps_where(account, [](const Run& gap) {
      return gap.frames > 0 && !has_any_cause(gap, {Cause::kTooLate, Cause::kWritesQueued});
    });
    stalled =
        late.where([&](const Span& span) { return !others.meets(outage_around(outages, span)); });
  }

  // The frames that a receiver held are lost just before its hang-up is seen. Without those, it
  // hung up in some earlier time. And it may have given up on a stream that the host had let lapse.
  void read_output(const Account& output, const Spans& lapses) {
    const Spans gone =
        gaps_where(output, [](const Run& gap) { return gap.cause == kReceiverLeft; });
    const Spans lost =
        gaps_where(output, [](const Run& gap) { return gap.cause == kOutputFailed; });
    for (const Span& span : gone) {
      const Span outage = outage_around(outages, {span.from, span.from + 1ms});
      const bool begins_outage =
          outages.meets({span.from, span.from + 1ms}) && span.from <= outage.from + kMostHeld;
      if (begins_outage && lost.meets({span.from - kSliver, span.from}) &&
          !lapses.meets({outage.from, span.from}))
        left = left | (gone & outage) | Span{outage.from, span.from};
    }
  }
};

class Judge {
 public:
  Judge(const SiteReport& site, const Airtime::Times& feed)
      : feed_(feed), outages_(outages_of(site.account)) {
    for (const HostReport& host : site.hosts) hosts_.emplace_back(host, feed);
  }

  [[nodiscard]] Verdict of_gap(const Run& gap) const {
    if (is_upstream(gap)) return {kOurs, "It arose at our encoder, sources or relays."};
    if (covers(feed_.unmade, gap.span)) return {kOurs, "No source of ours was on air."};
    const Span& span = gap.span;
    const auto hub_failed = [&](const HostEvidence& host) { return covers(host.hub_failed, span); };
    if (std::ranges::all_of(hosts_, hub_failed) || last_host_shows(&HostEvidence::hub_failed, span))
      return {kOurs, "Our hub did not have the frames."};
    if (gap.cause == kNoOutputTookIt && covers(feed_.calling_again, outage_around(outages_, span)))
      return {kOurs, "Our hub was upgraded or restarted, so your receiver had to call again."};
    const auto stalled = [&](const HostEvidence& host) { return covers(host.stalled, span); };
    if (std::ranges::all_of(hosts_, stalled) && covers(feed_.on_air | feed_.played_elsewhere, span))
      return {kTheirs, "Your host's own record says that it stalled, while the feed was on air."};
    const auto is_in_doubt = [&](const HostEvidence& host) {
      return ((host.hub_failed | host.unrecorded) & span).total() > kOverlapOfNeighbours;
    };
    if (last_host_shows(&HostEvidence::left, span) && std::ranges::none_of(hosts_, is_in_doubt))
      return {kTheirs, "Your receiver hung up on a working stream, and no call came after that."};
    if (gap.cause == kNoOutputTookIt)
      return {kUnknown,
              "The host had the feed. The record does not show whether the receiver was away, the "
              "output failed, or the selected program was absent."};
    return {kUnknown, "Nothing shows on which side the way to your site failed."};
  }

  [[nodiscard]] Spans with_all_hubs_down() const {
    Spans down = kAllTime;
    for (const HostEvidence& host : hosts_) down = down & host.hub_failed;
    return down;
  }

 private:
  [[nodiscard]] bool is_upstream(const Run& gap) const {
    using enum Cause;
    // An edge that wakes still gives the silence from before its freeze, which may be long over.
    if (gap.has_cause(kSourceSilent)) return !follows_freeze(gap.span);
    if (!gap.has_cause(kSourceChanged))
      return has_any_cause(gap, {kNoInput, kDamaged, kNumberUsed, kShortened, kNoLease});
    const Duration others_played = (gap.span & feed_.played_elsewhere).total();
    return gap.span.length() <= kLongestTakeover && others_played <= kLongestSeamOfSources;
  }

  /// Whether one of the site's hosts was frozen earlier in the same outage.
  [[nodiscard]] bool follows_freeze(const Span& span) const {
    const Span earlier{std::min(outage_around(outages_, span).from, span.from), span.from};
    return std::ranges::any_of(
        hosts_, [&](const HostEvidence& host) { return !(host.frozen & earlier).empty(); });
  }

  /// Whether it holds of a host that was playing until the site's outage began.
  [[nodiscard]] bool last_host_shows(Spans HostEvidence::* sign, const Span& span) const {
    const UtcTime began = outage_around(outages_, span).from;
    return std::ranges::any_of(hosts_, [&](const HostEvidence& host) {
      return covers(host.*sign, span) &&
             abs(outage_around(host.outages, span).from - began) <= kTogether;
    });
  }

  const Airtime::Times& feed_;
  Spans outages_;
  std::vector<HostEvidence> hosts_;
};

}  // namespace

void Airtime::add(const NodeEntry& named, std::string_view site) {
  const Entry& entry = named.entry;
  if (named.site == site && is_taker(named.node) && entry.tells_of_play()) {
    Boot& boot = hubs_[named.node][named.boot];
    boot.first_entry = std::min(boot.first_entry, entry.from);
    if (entry.kind == kPlayedEntry) boot.played_until = std::max(boot.played_until, entry.to);
  }
  const bool is_on_air = named.role == Role::kSource && entry.kind == kOnAirEntry;
  if (!is_on_air && (entry.kind != kPlayedEntry || named.site == site)) return;
  const Duration offset =
      date_offsets_.try_emplace(entry.dating.timeline, entry.dating.offset).first->second;
  has_two_dates_ |= entry.dating.timeline != 0 && abs(entry.dating.offset - offset) > kSliver;
  std::vector<Span>& spans = (is_on_air ? on_air_ : played_)[named.node];
  if (!spans.empty() && entry.from >= spans.back().from && entry.from <= spans.back().to + 1ms) {
    spans.back().to = std::max(spans.back().to, entry.to);
  } else {
    spans.push_back(entry.span());
  }
}

Spans Airtime::calling_again() const {
  std::vector<Span> spans;
  for (const auto& boots : std::views::values(hubs_)) {
    for (const auto& [id, last] : boots) {
      for (const auto& [next_id, next] : boots) {
        if (next_id != id && abs(next.first_entry - last.played_until) <= kMostHeld &&
            next.first_entry > last.first_entry)
          spans.push_back({last.played_until, last.played_until + kTimeToCallAgain});
      }
    }
  }
  return Spans(std::move(spans));
}

Airtime::Times Airtime::times() const {
  if (has_two_dates_) return {};
  const auto joined = [](const ByNode& nodes) {
    std::vector<Span> all;
    for (const auto& [node, spans] : nodes) all.insert(all.end(), spans.begin(), spans.end());
    return Spans(std::move(all), kSliver);
  };
  Times times{joined(on_air_), joined(played_)};
  times.unmade =
      Span{kAllTime.from, times.on_air.hull().to} - times.on_air - times.played_elsewhere;
  times.calling_again = calling_again();
  return times;
}

std::vector<BlamedGap> blame_gaps(const SiteReport& site, const Airtime::Times& feed) {
  const Judge judge(site, feed);
  std::vector<BlamedGap> gaps;
  for (const Run& gap : site.account.gaps) {
    const auto [blame, evidence] = judge.of_gap(gap);
    gaps.push_back({gap.span, gap.frames, gap.cause, blame, evidence});
  }
  const auto add_times = [&gaps](const Spans& time, const char* cause, const Verdict& verdict) {
    for (const Span& span : time)
      gaps.push_back({span, std::nullopt, cause, verdict.blame, verdict.evidence});
  };
  const Spans& unrecorded = site.account.unrecorded_spans;
  const Spans hubs_down = unrecorded & judge.with_all_hubs_down();
  add_times(hubs_down, "unrecorded", {kOurs, "Our hub was down or cut off."});
  add_times(unrecorded - hubs_down, "unrecorded",
            {kUnknown, "The host was down or cut off, or it played and its record is lost."});
  add_times(site.account.unknown_spans, "not seen",
            {kUnknown, "Nobody saw whether these frames were played or missed."});
  std::ranges::stable_sort(gaps, {}, &BlamedGap::span);
  return gaps;
}

}  // namespace lockstep
