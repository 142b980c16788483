// The one account of what was owed and what was delivered. Every second in which a feed was on air
// is, for each site, each of its hosts and each of their outputs, one of these: played, a gap with
// its cause, unrecorded, or not owed. The report adds up the entries on disk with it, and the wall,
// `status` and the metrics the same entries as they arrive (live_account.h).
//
// Dates only choose the span and label the gaps. A change of leader can move them by weeks, so the
// sums first put all entries of a timeline on one `Dating`.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "core/telemetry/coverage.h"
#include "core/telemetry/spans.h"

namespace lockstep {

/// What was delivered during a span of capture time.
struct Account {
  std::uint64_t frames_played = 0;
  std::uint64_t frames_missed = 0;
  /// How long the played frames last.
  Duration played{};
  Duration spoiled{};
  /// The feed was owed, and neither frames nor gaps were recorded: the edge was down, or has not
  /// been heard since, or the record of that time is lost.
  Duration unrecorded{};
  /// From when the edge or its right began until it played, as far as that takes any edge.
  Duration joining{};
  /// The source had no input, unannounced, and found no sign that frames were made meanwhile.
  Duration without_input{};
  Duration worst_clock_error{};
  // Cut to the span, and in order of time.
  std::vector<Entry> gaps;
  std::vector<Span> unrecorded_spans;
};

/// What delivering took, where the record says. A minute that the span cuts counts in part.
struct SupplyFigures {
  /// For all the feeds of the host, or of the site's hosts.
  std::optional<std::uint64_t> bytes_received;
  std::optional<Duration> least_spare;

  void add(const SupplyFigures& more);
};

struct HostReport {
  std::string name;
  Account account;
  std::map<std::string, Account> outputs;
  SupplyFigures supply;
};

struct SiteReport {
  std::string feed;
  std::string site;
  /// A frame counts as played if any host played it.
  Account account;
  std::vector<HostReport> hosts;
};

/// The entries that say what was owed. They are kept whole, since what was owed in a span depends
/// on what came before it and after.
struct FeedRecord {
  struct Spell {
    Span span;
    Dating dating;
    /// If an edge played it: its frames' numbers, and the length of one.
    FrameNumber first = 0;
    FrameNumber last = 0;
    Duration frame{};
    /// Time on air, with input or without, that nothing had called to an end.
    bool goes_on = false;
    bool lacks_input = false;
  };

  void add_from_source(const Entry& entry);
  /// Takes of a claim only that a source led when it was made.
  void note_leader(const Entry& claim);
  /// Takes any edge's entry, though only to choose between sources that disagree.
  void note_play(const Entry& entry);
  /// An edge's entry shows what was on air too, but only to those who trust that edge.
  void add_from_edge(const Entry& entry);

  /// Takes the feed to have been on air where the sources' record breaks off in mid-air, until a
  /// source leads again, and in a match that was due, until a source was there.
  /// Call it once.
  void expect_where_untold();
  /// From when a claim holds, on its own dates. It never goes back over what a leader has watched.
  [[nodiscard]] UtcTime start_of(const Entry& claim) const;

  /// The span of the account. Nothing outside it is owed.
  Span asked = kAllTime;
  /// A source led, and had input or should have had.
  std::vector<Spell> watched;
  std::vector<Spell> due;
  std::vector<Spell> played_by_any;
  /// Should have been on air, whoever has a record of it.
  std::vector<Spell> expected;
  /// By a source's word, and by the frames that edges played.
  std::vector<Spell> on_air;
  std::vector<Spell> played;
  std::vector<Spell> no_input;
  std::vector<Spell> off_air;
  std::vector<Spell> rested;
  /// The moments at which a leader made new claims, as it does on taking the lead.
  std::vector<Spell> led;
  /// For each edge, the entries that say from when it was owed the feed, or was not. Those for
  /// all edges have no name.
  std::map<std::string, std::vector<Entry>> claims;
};

/// From one start of a process: its own entries, or those of one of its outputs.
struct BootRecord {
  [[nodiscard]] bool is_empty() const {
    return frames.played.empty() && frames.gaps.empty() && stalls.empty();
  }

  Coverage frames;
  std::vector<Entry> stalls;
  /// So many of the played runs take no more frames.
  size_t closed_runs = 0;
  /// From the end of its last played entry, for as long as it may have played on unrecorded.
  std::optional<FeedRecord::Spell> untold;
};

/// An edge's nearest runs of played frames on either side of a span.
struct RunsAround {
  void add(const Entry& entry, const Span& span);

  std::optional<FeedRecord::Spell> before;
  std::optional<FeedRecord::Spell> after;
};

/// The entries that say what one edge delivered.
struct HostRecord {
  using Boots = std::map<std::uint32_t, BootRecord>;

  /// Takes what lies `within` of an entry of frames, of a stall or of bytes, which it must be given
  /// once.
  void add(std::uint32_t boot, const Entry& entry, const Span& within);

  Boots boots;
  std::map<std::string, Boots> outputs;
  std::vector<Entry> output_lists;
  SupplyFigures supply;
  /// Where its earliest entry of frames or of a stall starts, even outside the span.
  std::optional<std::pair<UtcTime, Dating>> first_told;
  RunsAround around;
  /// The same host's records at other sites. The time that it played there is not lacking here,
  /// even if no claim says that it had moved.
  std::vector<const HostRecord*> elsewhere;
  /// Its entries for later times are still on their way, so nobody is blamed for those.
  UtcTime told_until = kAllTime.to;
};

/// By the names of the hosts.
using SiteRecord = std::map<std::string, HostRecord>;

/// Turns one feed's records into accounts.
class Accountant {
 public:
  /// How much later than its dates each timeline is taken to lie.
  using Delays = std::map<std::uint32_t, Duration>;

  /// `feed` must outlive it. Anyone's entries for the `unsettled` dates may be on their way.
  explicit Accountant(const FeedRecord& feed, std::vector<Span> unsettled = {},
                      const Delays& delays = {});

  /// When a fast date is put right, a new timeline bears dates that the last one had. No host plays
  /// two at once, which tells that from two that really ran side by side.
  [[nodiscard]] Delays timelines_apart(const std::map<std::string, SiteRecord>& sites) const;

  /// Whether a site that a claim names is another than the one in hand. A host is then not owed
  /// here.
  using IsOther = std::function<bool(const std::string& site)>;
  /// Leaves out all before `from`.
  [[nodiscard]] SiteReport site(const SiteRecord& hosts, UtcTime from = {},
                                const IsOther& is_other = {}) const;
  /// The times on air, or between two entries of the sources, of which they have no word.
  [[nodiscard]] const std::vector<Span>& untold_by_sources() const { return untold_by_sources_; }

 private:
  using Spells = std::vector<FeedRecord::Spell>;
  /// By timeline.
  using Times = std::map<std::uint32_t, std::vector<Span>>;
  /// When one edge, or any host of a site, should have played.
  struct Debt {
    std::vector<Span> owed;
    std::vector<Span> joining;
  };
  /// When an edge had nothing to deliver, whatever it may have thought, and when that ended.
  struct Excuses {
    std::vector<Span> spans;
    std::vector<UtcTime> owed_from;
    /// The parts in which frames were made, and it had no right to them.
    std::vector<Span> withheld;
  };

  void choose_datings(const Spells& spells);
  /// From one of `dating`'s dates to the date that the sums go by.
  [[nodiscard]] Duration step_of(const Dating& dating) const;
  [[nodiscard]] Entry steady(Entry entry) const;
  [[nodiscard]] Span steady(const Span& span, const Dating& dating) const;
  [[nodiscard]] std::vector<Span> steady(const Spells& spells,
                                         const std::vector<Span>& left_out) const;
  [[nodiscard]] Times times_played_by(const HostRecord& host) const;
  /// When the host did not have this output.
  [[nodiscard]] std::vector<Span> times_without(const HostRecord& host,
                                                const std::string& output) const;
  [[nodiscard]] std::vector<Span> between_runs(Spells runs) const;
  [[nodiscard]] std::vector<Span> forgotten_by_sources(const SiteRecord& hosts) const;
  [[nodiscard]] std::vector<Span> untold_by(const HostRecord& host, const Coverage& told,
                                            const std::vector<Entry>& stalls) const;
  /// When a host or a source had last heard that there was no input, then heard nothing, and the
  /// feed came back later. Nobody knows whether frames were made meanwhile.
  [[nodiscard]] std::vector<Span> unheard_by(const HostRecord::Boots& boots) const;
  /// The claims that bear on a host, one for each date.
  [[nodiscard]] std::map<UtcTime, const Entry*> claims_about(const std::string& name) const;
  /// From which moments a host was owed the feed here, and from which it was not.
  [[nodiscard]] std::map<UtcTime, bool> changes_for(const std::string& name,
                                                    const IsOther& is_other) const;
  [[nodiscard]] UtcTime start_of(const Entry& claim) const;
  [[nodiscard]] bool follows_drop(const Span& absence) const;
  [[nodiscard]] bool is_dated_by_table(const std::string& name, UtcTime change) const;
  [[nodiscard]] Excuses excuses_of(const std::string& name, const HostRecord& host,
                                   const IsOther& is_other) const;
  /// Adds to `stalls` the boots' stalls, as gaps of no frames.
  [[nodiscard]] std::vector<Coverage> parts_of(const HostRecord::Boots& boots,
                                               const Excuses& excuses,
                                               std::vector<Entry>& stalls) const;
  void add_gap(const Entry& gap, const Excuses& excuses, std::vector<Entry>& gaps) const;
  [[nodiscard]] Account account(Coverage coverage, std::vector<Entry> stalls, const Debt& debt,
                                const Span& counted) const;

  const FeedRecord& feed_;
  std::vector<Span> unsettled_;
  /// The unsettled dates, and those that were not asked for.
  std::vector<Span> left_out_;
  /// For each timeline. Only those who can vouch for time on air have a say.
  std::map<std::uint32_t, Dating> datings_;
  /// This alone is cut to the span.
  std::vector<Span> on_air_;
  /// The end of the last time on air, in the span or not.
  UtcTime on_air_until_{};
  std::vector<Span> on_air_by_sources_;
  /// On air, and in none of the sources' records that were named.
  std::vector<Span> lost_by_sources_;
  std::vector<Span> untold_by_sources_;
  std::vector<Span> no_input_;
  /// The untold times that follow one with no input.
  std::vector<Span> unwatched_;
  std::vector<Span> off_air_;
};

}  // namespace lockstep
