// What the sources and each host have recorded of themselves. A statement blames by that alone.

#include "core/account/account.h"

namespace lockstep {
namespace {

/// A node that is killed takes the entry with it that has yet to end, or to reach the disk.
constexpr Duration kLostAtDeath = kEntryPeriod + 1500ms;

/// One start of a host's process, on the Axis.
struct Life {
  Span told;
  UtcTime played_until{};
  /// It has had a frame since each stall before this.
  UtcTime counted_until{};
  bool was_stopped = false;
  Spans starved;
};

std::vector<Life> lives_of(const HostRecord& host, const Axis& axis) {
  std::vector<Life> lives;
  for (const auto& [id, boot] : host.boots) {
    const Spans played = spans_of(axis.place(boot.frames.played));
    Runs stalls;
    Runs starved;
    for (const Stall& stall : boot.stalls) {
      stalls.push_back(stall.run);
      if (!is_pause_cause(stall.run.cause) && !stall.is_before_first_frame &&
          !stall.run.has_cause(Cause::kTooLate))
        starved.push_back(stall.run);
    }
    const Runs gaps = axis.place(boot.frames.gaps);
    UtcTime had_frames = played.hull().to;
    for (const Run& gap : gaps) {
      if (gap.cause == kNoOutputTookIt) had_frames = std::max(had_frames, gap.span.from);
    }
    const Spans told = played | spans_of(gaps) | spans_of(axis.place(std::move(stalls)));
    if (told.empty()) continue;
    lives.push_back({told.hull(), played.hull().to, had_frames,
                     boot.untold && boot.untold->span.length() == 0s,
                     spans_of(axis.place(std::move(starved))).longer_than(kLongestUsualPause)});
  }
  std::ranges::sort(lives, {}, &Life::told);
  return lives;
}

}  // namespace

FeedTestimony Accountant::testimony() const {
  const Spans had = axis_.place(feed_.played_by_any).closed(kSliver);
  const Spans unled = axis_.place(feed_.unled);
  const Spans unaired = kAllTime - air_.published - had;
  std::vector<Span> silences;
  for (const Span& hole : Span{kAllTime.from, air_.led.hull().to} - air_.led.closed(kSliver)) {
    if (!unled.meets(hole)) silences.push_back({hole.from + kLostAtDeath, hole.to});
  }
  const Spans silent = Spans(std::move(silences)) | axis_.place(feed_.frozen) | air_.due;
  // An upgrade leaves a seam between two sources' entries, and loses no frame in it.
  const Spans unmade = (unled & unaired).longer_than(2 * kSliver) | (air_.no_input - had);
  return {.on_air = axis_.dates_of(air_.published | had),
          .had = axis_.dates_of(had),
          .unmade = axis_.dates_of(unmade),
          .silent = axis_.dates_of(silent & unaired),
          .untold = axis_.dates_of(air_.untold - unled),
          .not_resumed = axis_.dates_of(Span{air_.owed.hull().to, kAllTime.to} & air_.no_input)};
}

HostTestimony Accountant::testimony(const std::string& site, const std::string& name,
                                    const HostRecord& host) const {
  HostTestimony word;
  const auto date_of = [this](UtcTime at) {
    return axis_.dates_of(Span{at, at + 1ns}).hull().from;
  };
  std::vector<Span> down;
  const Life* last = nullptr;
  const std::vector<Life> lives = lives_of(host, axis_);
  for (const Life& life : lives) {
    if (last != nullptr && life.told.to <= last->told.to) continue;
    if (last != nullptr) {
      // The last entry of played frames says for how long a host that is killed may have gone on.
      const bool is_end_known = last->was_stopped || last->played_until == last->told.to;
      down.push_back({last->told.to + (is_end_known ? 0s : kLostAtDeath), life.told.from});
      if (is_end_known) word.restarts.push_back({date_of(last->told.to), date_of(life.told.from)});
    }
    last = &life;
  }
  Spans recorded;
  for (const Life& life : lives) {
    recorded = recorded | life.told;
    word.starved = word.starved | axis_.dates_of(life.starved);
  }
  if (last != nullptr) {
    const Spans open =
        (last->starved & Span{last->counted_until, kAllTime.to}).longer_than(kSliver);
    // A stall ends for good with the right, since the host closes the feed.
    if (!open.empty() && !entitlement(feed_, axis_, air_, site, name, host)
                              .excused.meets({open.hull().to, last->told.to + kUnseenPause}))
      word.uncounted = axis_.dates_of(open);
  }
  word.down =
      axis_.dates_of(Spans(std::move(down)) - may_have_played(host, recorded.closed(kSliver)));
  word.still_untold = axis_.dates_of(Span{recorded.hull().to, kAllTime.to});
  return word;
}

}  // namespace lockstep
