// The one account of what was owed and what was delivered. The report reads the entries on disk
// with it, and the wall, `status` and the metrics the same entries as they arrive.
//
// Each party records only what it did, and the rest is a difference of sets:
//
//   missed = published ∩ owed − played
//
// air.h works out what was published, owed.h who was owed it, and losses.h what an edge's stalls
// cost. An edge that recorded nothing may have played, so that time is unrecorded and not missed.
// What nobody saw is unknown, and is neither played, missed nor excused.
// Every moment gets its class from the whole record, and only then is the span cut out. So the
// accounts of two adjoining spans add up to that of the whole.
#pragma once

#include "core/account/losses.h"

namespace lockstep {

/// What was delivered during a span of capture time.
struct Account {
  std::uint64_t frames_played = 0;
  std::uint64_t frames_missed = 0;
  /// They left after their window, as an output's URL allows, and are in neither count above.
  std::uint64_t frames_late = 0;

  /// The sum of the seven below. It includes all that was played, owed or not.
  Duration owed{};
  Duration played{};
  /// The edge ran and did not play, whether or not frames were made.
  Duration missed{};
  /// Neither frames nor gaps were recorded: the edge was down, or has not been heard since, or the
  /// record of that time is lost.
  Duration unrecorded{};
  /// From when the edge or its right began until it played, as far as that takes any edge.
  Duration joining{};
  /// All nodes were down on air. Only their dates say for how long, and those may have been reset.
  Duration down_by_dates{};
  /// The edge had the frames, but its channel showed another feed or none.
  Duration standby{};
  /// Nobody saw whether frames were made or wanted, or whether they reached the decoder.
  Duration unknown{};

  /// The part of `played` that was a slate or a looped file.
  Duration slate{};
  /// The part of `played` that left late.
  Duration late{};
  /// The part of `played` in which two sources may have led at different times, so that their sites
  /// were not in step.
  Duration apart{};
  /// The part of `missed` whose frames were the source's slate.
  Duration missed_slate{};
  /// The part of `missed` in which the source had no input, and saw no sign that frames were made.
  Duration without_input{};
  /// That time at the pace of all the frames that were played, in this span or not.
  std::uint64_t frames_without_input = 0;
  /// The gaps, and after each the time until a keyframe.
  Duration spoiled{};
  Duration worst_clock_error{};
  // In order of time, and on the dates that the frames bore.
  Runs gaps;
  Spans unrecorded_spans;
  Spans unknown_spans;
  Spans joining_spans;
  Spans down_by_dates_spans;
  Spans owed_spans;
  // The parts of those that were played, and that were neither played nor on standby.
  Spans played_spans;
  Spans lacked_spans;
  /// The moments before which pictures may be lacking that no figure above has.
  std::vector<UtcTime> holes;
  /// The unrecorded ones with standby on both sides.
  Spans down_in_standby;
};

/// What delivering took, where the record says. A minute that the span cuts counts in part.
struct SupplyFigures {
  /// For all the feeds of the host, or of the site's hosts.
  std::optional<std::uint64_t> bytes_received;
  std::optional<Duration> least_spare;

  void add(const SupplyFigures& more) {
    if (more.bytes_received) bytes_received = bytes_received.value_or(0) + *more.bytes_received;
    if (more.least_spare) least_spare = std::min(least_spare.value_or(kForever), *more.least_spare);
  }
};

/// What the record shows of a feed's sources, by dates.
struct FeedTestimony {
  Spans on_air;
  /// Some edge had the frames.
  Spans had;
  /// The leader had no input, or the running nodes knew of no source that published.
  Spans unmade;
  /// No source has told of publishing, even allowing for the last entries of one that was killed.
  /// That proves nothing where the record of the whole time may be lacking.
  Spans silent;
  /// No source has told of it at all.
  Spans untold;
  /// The input has been silent, which is owed only if it comes back.
  Spans not_resumed;
};

/// What a host's record shows of its processes, by dates.
struct HostTestimony {
  /// One had surely ended, and the next had yet to tell of the feed.
  Spans down;
  /// From the end of each that was stopped or died playing, to the first entry of the next.
  std::vector<Span> restarts;
  /// It ran, and could get no frames.
  Spans starved;
  /// The parts of that whose frames it will count once it plays again.
  Spans uncounted;
  /// After its last entry.
  Spans still_untold;
};

struct HostReport {
  std::string name;
  Account account;
  std::map<std::string, Account> outputs;
  // Accountant::site() leaves these empty.
  SupplyFigures supply;
  HostTestimony testimony;
};

struct SiteReport {
  std::string feed;
  std::string site;
  /// A frame counts as played if any host played it.
  Account account;
  std::vector<HostReport> hosts;
  // Accountant::site() leaves these empty.
  FeedTestimony testimony;
  /// The nodes whose entries may still come, and change the account. An empty name stands for
  /// the sources.
  std::vector<std::string> awaited;
};

/// Turns one feed's records into accounts.
class Accountant {
 public:
  /// By name.
  using Hosts = std::map<std::string, const HostRecord*>;

  /// `feed` must outlive it. `hosts` are as for Axis, and `unsettled_dates` as for Air.
  explicit Accountant(const FeedRecord& feed, std::span<const HostRecord* const> hosts = {},
                      const Span& unsettled_dates = {})
      : feed_(feed), axis_(feed, hosts), air_(feed, axis_, unsettled_dates) {}

  /// The accounts of a site, of its hosts and of their outputs, for the frames of these dates.
  [[nodiscard]] SiteReport site(const std::string& name, const Hosts& hosts,
                                const Span& dates) const;
  /// Whether any of a host's entries belong to this site.
  [[nodiscard]] bool has_entries_at(const std::string& site, const std::string& name,
                                    const HostRecord& host) const;
  /// Whether the decisions gave a host of this site anything before `date`.
  [[nodiscard]] bool was_owed(const std::string& site, const std::string& name, UtcTime date) const;
  [[nodiscard]] FeedTestimony testimony() const;
  [[nodiscard]] HostTestimony testimony(const std::string& site, const std::string& name,
                                        const HostRecord& host) const;
  [[nodiscard]] const Axis& axis() const { return axis_; }
  [[nodiscard]] const Air& air() const { return air_; }

 private:
  /// When one edge, or any host of a site, should have played.
  struct Debt {
    Spans owed;
    Spans joining;
    Spans maybe;
  };

  [[nodiscard]] Spans on_air_for(const Hosts& hosts) const;
  [[nodiscard]] Debt debt_of(const HostRecord& host, const Playback& playback,
                             const Entitlement& entitlement, const Spans& on_air) const;
  [[nodiscard]] Spans may_have_played(const HostRecord& host, const Spans& recorded) const;
  void add_outputs(HostReport& report, const HostRecord& host, const Playback& playback,
                   const Entitlement& entitlement, const Debt& debt, const Span& dates) const;
  [[nodiscard]] Account settle(Playback playback, const Spans& slate, const Debt& debt,
                               const Span& dates) const;

  const FeedRecord& feed_;
  Axis axis_;
  Air air_;
};

}  // namespace lockstep
