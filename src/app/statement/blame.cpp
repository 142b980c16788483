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
/// A receiver that is away for longer after our hub is back has a fault of its own too.
constexpr Duration kTimeToCallAgain = 10s;
/// A host that is killed takes its last entries with it, and others may be on their way.
constexpr Duration kLongestUntold = 30s;
/// Dates are stored to a microsecond, and one that drifts by less than this counts as the same.
constexpr Duration kRounding = 1ms;

/// A fault, and the time for which a record shows it.
struct Finding {
  Spans time;
  Blame blame = kUnknown;
  std::string_view evidence;
};

bool has_any_cause(const Run& gap, std::initializer_list<Cause> causes) {
  return std::ranges::any_of(causes, [&](Cause one) { return gap.has_cause(one); });
}

/// Frames that came in a burst may take no time.
Span with_length(const Span& span) { return {span.from, std::max(span.to, span.from + kRounding)}; }

Spans gaps_where(const Account& account, const auto& test) {
  std::vector<Span> spans;
  for (const Run& gap : account.gaps) {
    if (test(gap)) spans.push_back(with_length(gap.span));
  }
  return Spans(std::move(spans), kRounding);
}

Spans gaps_by(const Account& account, std::string_view cause) {
  return gaps_where(account, [cause](const Run& gap) { return gap.cause == cause; });
}

Spans outages_of(const Account& account) {
  return (account.lacked_spans | gaps_where(account, [](const Run&) { return true; }))
      .closed(kSliver);
}

/// The first moment of `time` within `span`, or else the end of that.
UtcTime first_in(const Spans& time, const Span& span) {
  const Spans within = span & time;
  return within.empty() ? span.to : within.hull().from;
}

/// What the record of one of the site's hosts shows.
struct Witness {
  Witness(const HostReport& host, const SiteReport& site, const Spans& site_outages)
      : report(host), outages(outages_of(host.account)) {
    serving = site_outages.where([&](const Span& outage) {
      return host.account.played_spans.meets({outage.from - kTogether, outage.from}) &&
             outages.meets({outage.from, std::min(outage.to, outage.from + kTogether)});
    });
    if (is_taker(host.name)) {
      read_hub(site.testimony);
    } else {
      read_own_host();
    }
    for (const Account& output : std::views::values(host.outputs)) {
      const Spans held = gaps_by(output, kTakenBack);
      const Spans gone = gaps_by(output, kReceiverLeft);
      visits = visits | held | gone;
      called = called | gaps_by(output, kReceiverCalled) | gaps_by(output, kPortFailed);
      hang_ups.emplace_back(gone, held | gaps_by(output, kOutputFailed));
    }
  }

  /// From when a receiver hung up at the start of `outage`, for as long as no call came here. The
  /// frames that it held are lost just before that is seen. Without those, it hung up earlier. And
  /// it may have given up on a stream that the host had let lapse.
  [[nodiscard]] Spans left_in(const Span& outage) const {
    Spans left;
    for (const auto& [gone, lost] : hang_ups) {
      const UtcTime seen = first_in(gone, outage);
      if (seen < outage.to && seen <= outage.from + kMostHeld &&
          lost.meets({seen - kSliver, seen}) && !lapses.meets({outage.from, seen}))
        left = left | (outage & gone) | Span{outage.from, seen};
    }
    return left;
  }

  const HostReport& report;
  Spans outages;
  /// The site's outages that began while this host played.
  Spans serving;
  /// It lacked the frames.
  Spans lapses =
      gaps_where(report.account, [](const Run& gap) { return gap.cause != kNoOutputTookIt; });
  /// It is our hub, and lacked the frames or was down.
  Spans hub_failed;
  /// It is the site's, and had the frames or was frozen.
  Spans stalled;
  /// A receiver hung up, or had done so.
  Spans visits;
  /// A call came, or would not have been heard.
  Spans called;
  /// For each output: when its receiver had hung up, and when it failed otherwise.
  std::vector<std::pair<Spans, Spans>> hang_ups;

 private:
  void read_hub(const FeedTestimony& feed) {
    hub_failed = lapses | report.testimony.down;
    // A hub gets the feed by the way that it reports by.
    for (const Span& silence : report.account.unrecorded_spans.longer_than(kLongestUntold))
      hub_failed = hub_failed | (Span{silence.from + kLongestUntold, silence.to} & feed.on_air);
  }

  // For some seconds after a freeze an edge blames all on that. So any other cause in the same
  // outage casts doubt on it.
  void read_own_host() {
    const auto is_stall = [](const Run& gap) {
      return has_any_cause(gap, {Cause::kTooLate, Cause::kWritesQueued});
    };
    const Spans others = report.testimony.starved | gaps_where(report.account, [&](const Run& gap) {
                           return gap.frames > 0 && !is_stall(gap);
                         });
    stalled = gaps_where(report.account,
                         [&](const Run& gap) { return !gap.is_estimate && is_stall(gap); }) -
              outages.where([&](const Span& outage) { return others.meets(outage); });
  }
};

using Witnesses = std::vector<Witness>;

/// The source signs these causes into the feed, and a host only passes them on.
Spans said_by_source(const SiteReport& site) {
  using enum Cause;
  Spans said;
  for (const HostReport& host : site.hosts) {
    said = said | gaps_where(host.account, [](const Run& gap) {
             return has_any_cause(gap, {kNoInput, kDamaged, kNumberUsed, kShortened, kNoLease});
           });
  }
  // Another site's frames disprove them, but its entries pass over a single frame.
  return said - (said & site.testimony.had).longer_than(2 * kSliver);
}

/// The first sign within `span` that a receiver has been at one of the hosts but `except`, and has
/// gone again. Or else the end of that.
UtcTime first_return(const Witnesses& hosts, const Span& span, const Witness* except = nullptr) {
  UtcTime first = span.to;
  const auto is_new = [&](const Span& one) { return one.from > span.from + kSliver; };
  for (const Witness& host : hosts) {
    if (&host != except) first = std::min(first, first_in(host.visits.where(is_new), span));
  }
  return first;
}

/// The hub that the site was receiving from failed, or all that owed it the feed.
Spans hubs_failed(const Witnesses& hosts) {
  Spans any;
  Spans of_serving;
  Spans able;
  for (const Witness& host : hosts) {
    any = any | host.hub_failed;
    for (const Span& outage : host.serving) {
      const Span until_it_moved{outage.from, first_return(hosts, outage, &host)};
      of_serving = of_serving | (until_it_moved & host.hub_failed);
    }
    able = able | (host.report.account.owed_spans - host.hub_failed);
  }
  return of_serving | (any - able);
}

/// From when a hub's process ended until the receiver was back, if that was soon.
Spans calling_again(const Witnesses& hosts) {
  Spans time;
  for (const Witness& host : hosts) {
    if (!is_taker(host.report.name)) continue;
    for (const Span& restart : host.report.testimony.restarts) {
      const auto outage = host.serving.after(restart.from);
      if (outage == host.serving.end() || outage->from > restart.from + kSliver ||
          outage->from < restart.from - kMostHeld || outage->to > restart.to + kTimeToCallAgain ||
          !host.left_in(*outage).empty())
        continue;
      time = time | Span{outage->from, first_return(hosts, {restart.from, outage->to})};
    }
  }
  return time;
}

Spans all_stalled(const Witnesses& hosts) {
  Spans time = kAllTime;
  for (const Witness& host : hosts) time = time & host.stalled;
  return time;
}

/// From a hang-up until the taker called any of its hubs, or one could not have heard it.
Spans receiver_left(const Witnesses& hosts, const Spans& upstream) {
  Spans failed;
  for (const Witness& host : hosts)
    failed = failed | (host.hub_failed - upstream) | host.report.account.unrecorded_spans;
  const Spans deaf = failed.longer_than(kTogether);
  Spans time;
  for (const Witness& host : hosts) {
    for (const Span& outage : host.serving) {
      UtcTime until = first_in(deaf, outage);
      for (const Witness& other : hosts) {
        if (&other != &host) until = std::min(until, first_in(other.called, outage));
      }
      time = time | (host.left_in(outage) & Span{outage.from, until});
    }
  }
  return time - failed;
}

/// The first that holds of a time counts.
std::vector<Finding> findings_of(const SiteReport& site) {
  const FeedTestimony& feed = site.testimony;
  const Spans outages = outages_of(site.account);
  Witnesses hosts;
  for (const HostReport& host : site.hosts) hosts.emplace_back(host, site, outages);
  const Spans missed = gaps_where(site.account, [](const Run&) { return true; });
  const Spans upstream = said_by_source(site);
  return {{upstream, kOurs, "It arose at our encoder or sources."},
          {feed.unmade | (feed.silent & missed), kOurs, "No source of ours was on air."},
          {hubs_failed(hosts), kOurs, "Our hub was down, or did not have the frames."},
          {calling_again(hosts) & gaps_by(site.account, kNoOutputTookIt), kOurs,
           "Our hub was upgraded or restarted, so your receiver had to call again."},
          {all_stalled(hosts) & feed.on_air & missed, kTheirs,
           "Your host's own record says that it stalled, while the feed was on air."},
          {receiver_left(hosts, upstream) & missed, kTheirs,
           "Your receiver hung up on a working stream, and no call came after that."}};
}

/// The parts of `span` that are in `time`, but for the difference in how two records date a frame.
Spans shown_by(const Spans& time, const Span& span) {
  const Duration doubt = std::min(kSliver, span.length() / 2);
  const Spans shown = span - (span - time).longer_than(doubt);
  return shown.where([&](const Span& part) {
    return part.length() >= doubt && 2 * (part & time).total() >= part.length();
  });
}

/// Adds `whole` in parts, each with its fault. Where no record shows one, `otherwise` says why.
void add_parts(std::vector<BlamedGap>& gaps, const Run& whole, bool is_counted,
               std::span<const Finding> findings, std::string_view otherwise) {
  const auto add = [&](const Spans& time, Blame blame, std::string_view evidence) {
    for (const Span& span : time) {
      const Run part = span == with_length(whole.span) ? whole : cut(whole, span);
      gaps.push_back({part.span, is_counted ? std::optional(part.frames) : std::nullopt,
                      whole.cause, blame, evidence});
    }
  };
  Spans rest = with_length(whole.span);
  for (const auto& [time, blame, evidence] : findings) {
    Spans shown;
    for (const Span& span : rest) shown = shown | shown_by(time, span);
    add(shown, blame, evidence);
    rest = rest - shown;
  }
  add(rest, kUnknown, otherwise);
}

Spans unlisted(const Account& account, std::span<const BlamedGap> gaps) {
  std::vector<Span> spans;
  Duration listed{};
  for (const BlamedGap& gap : gaps) listed += spans.emplace_back(gap.span).length();
  // Two leaders may have given one moment two dates.
  if (listed + kRounding >= account.owed - account.played - account.standby) return {};
  return (account.lacked_spans - Spans(std::move(spans))).longer_than(kRounding);
}

}  // namespace

std::vector<BlamedGap> blame_gaps(const SiteReport& site) {
  constexpr std::string_view kNoSide = "Nothing shows on which side the way to your site failed.";
  const std::vector<Finding> findings = findings_of(site);
  const Account& account = site.account;
  std::vector<BlamedGap> gaps;
  for (const Run& gap : account.gaps) {
    add_parts(gaps, gap, true, findings,
              gap.cause != kNoOutputTookIt
                  ? kNoSide
                  : "The host had the feed. The record does not show whether the receiver was "
                    "away, the output failed, or the selected program was absent.");
  }
  const auto add_times = [&](const Spans& time, const char* cause, std::string_view otherwise) {
    for (const Span& span : time)
      add_parts(gaps, {.span = span, .cause = cause}, false, findings, otherwise);
  };
  add_times(account.unrecorded_spans, "unrecorded",
            "The host was down or cut off, or it played and its record is lost.");
  add_times(account.unknown_spans, "not seen",
            "Nobody saw whether these frames were played or missed.");
  add_times(account.joining_spans, "joining", "The host or its right had only just begun.");
  add_times(account.down_by_dates_spans, "all nodes were down",
            "No node ran, on either side, and only two dates measure the time.");
  add_times(unlisted(account, gaps), "part of a missed frame", kNoSide);
  std::ranges::stable_sort(gaps, {}, &BlamedGap::span);
  return gaps;
}

bool lists_all(const Account& account, std::span<const BlamedGap> gaps) {
  return unlisted(account, gaps).empty();
}

}  // namespace lockstep
