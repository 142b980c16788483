#pragma once

// A scenario file as written. scenarios/FORMAT.md and docs/lab.md say what each key means.

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/random.h"
#include "lab/world/true_time.h"

namespace lockstep::lab {

struct Range {
  double low = 0;
  double high = 0;

  double draw(Random& random) const { return random.between(low, high); }
};

/// A still picture, which takes far less than the feed's rate.
struct SlateSpec {
  TrueTime begin{};
  TrueTime end{};
  double mbps = 0;
  /// Its keyframes stay as large as the feed's, and come on top of `mbps`.
  bool full_keyframes = false;
};

/// A spell in which the encoder does not keep time, while its time stamps run on.
struct HiccupSpec {
  enum class Kind : std::uint8_t {
    /// Three pictures in ten are up to 250 ms late, and hold up those after them.
    kFalter,
    /// Every picture takes 2 to 600 ms, and what is then overdue follows in one burst.
    kStutter,
    /// It makes no pictures.
    kPause,
    /// The first of several programs goes back by the spell's length, while the others run on.
    kRewind,
  };

  Kind kind = Kind::kFalter;
  TrueTime begin{};
  TrueTime end{};
};

/// A clip that the encoder sends again and again.
struct LoopSpec {
  /// In groups of pictures.
  std::uint32_t groups = 1;
  /// The clip is muxed afresh, so its stamps and counters run on. Otherwise every byte recurs.
  bool stamps_run_on = false;
};

/// How a second muxer packs the same pictures. Its sound, tables and counters always differ.
struct MuxerSpec {
  /// Its pictures fill their packets otherwise.
  bool repacks = false;
  Duration stamps_later{};
};

struct FeedSpec {
  double mbps = 8;
  double fps = 60;
  std::uint32_t keyframe_every = 60;
  double keyframe_weight = 6;
  double size_spread = 0.3;
  /// Spreads each frame's packets over its interval, instead of sending them at once.
  bool paced = false;
  /// How fast the encoder's clock runs.
  double clock_ppm = 0;
  /// Every picture has the same bytes but for its stamps, as colour bars do, and so has every
  /// keyframe.
  bool still = false;
  /// There is a sound track, whose packets recur in the same way.
  bool tone = false;
  /// Null packets lie among the others.
  bool nulls = false;
  /// There are no pictures, and each frame is one PES packet of sound.
  bool sound_alone = false;
  /// Only the tables and the packets' heads can be read, as with BISS.
  bool scrambled = false;
  /// Only one picture in so many has a time stamp.
  std::uint32_t stamps_every = 1;
  /// Frames come in pairs with one time stamp, as two fields may.
  bool fields = false;
  /// Each has its own pictures and clock. Frames are the first one's.
  std::uint32_t programs = 1;
  /// Every run of the encoder begins with this stamp, as ffmpeg's do.
  std::optional<Duration> first_stamp;
  std::optional<LoopSpec> loop;
  MuxerSpec second_muxer;
  std::optional<SlateSpec> slate;
  std::vector<HiccupSpec> hiccups;
};

struct ExtraFeedSpec : FeedSpec {
  std::string name;
  /// Whose edges have rights to it.
  std::vector<std::string> regions;
};

struct ClockSpec {
  Range offset_ms;
  Range drift_ppm;
  /// The standard deviation of an oscillator's change of rate over an hour.
  double wander_ppm = 0;
  bool right_dates = false;
};

/// How a host is attached to the network.
enum class Attachment : std::uint8_t {
  kOneAddress,
  /// It has both faces, and chooses which to send from.
  kTwoAddresses,
  /// A NAT has both faces. It forwards what comes to the named one, and the usual one takes only
  /// answers.
  kForwarded,
};

/// One of a host's internet lines, counted from 0.
using Line = std::uint8_t;
inline constexpr Line kMostLines = 2;

/// What one direction of a line carries.
struct LineLimit {
  /// It wanders within a range, as a mobile link's rate does.
  Range mbps;
  Duration vary_every = 200ms;
  /// For a policer, this adds to its bucket.
  Duration queue = 50ms;
  bool policer = false;
  /// After a rest, so much passes at once.
  double bucket_bytes = 0;
};

/// One of a node's public addresses on a line.
enum class Face : std::uint8_t {
  /// Where its packets come from, unless they answer what was sent to the other.
  kUsual,
  /// The one that the others are told of, if it has two.
  kNamed,
};

/// One of the ways by which a source takes its input.
struct LegSpec {
  /// The first source is number 0.
  size_t source = 0;
  /// Otherwise it is raw UDP.
  bool rtp = false;
  /// On top of its source's lag.
  Duration lag{};
  bool second_muxer = false;
  /// It is a file with another stream, which the source plays in a loop.
  bool slate = false;
};

/// The way from the encoder to the sources.
struct InputSpec {
  static constexpr Duration kSrtLatency = 120ms;

  /// The source that takes it over SRT, if one does.
  std::string srt;
  /// Any other takes it over RTP, and not as raw UDP.
  bool rtp = false;
  /// Of the standby's input behind the first source's. Whichever is ahead has none.
  Duration lag{};
  /// The most by which a datagram is delayed besides.
  Duration jitter{};
  /// A host that thaws may run for so long before it reads its input again.
  Duration thaw{};
  /// A source with none has its input handed straight to it.
  std::vector<LegSpec> legs;

  /// The first source is number 0.
  [[nodiscard]] Duration lag_at(size_t source) const {
    return std::max<Duration>(source == 0 ? -lag : lag, 0ms);
  }
  [[nodiscard]] Duration lag_of(const LegSpec& leg) const { return lag_at(leg.source) + leg.lag; }
  /// Of each way by which the encoder's stream reaches that source.
  [[nodiscard]] std::vector<Duration> lags_at(size_t source) const;
  /// Of any source or leg.
  [[nodiscard]] Duration most_lag() const;
  [[nodiscard]] bool has_slate() const { return std::ranges::any_of(legs, &LegSpec::slate); }
  /// Besides `lag`.
  [[nodiscard]] Duration longest_delay() const {
    return (srt.empty() ? 0ms : kSrtLatency) + jitter;
  }
};

struct SourceSpec {
  std::string region;
  std::optional<double> uplink_mbps;
  std::optional<double> downlink_mbps;
  /// Of its processor, where 1 is one core of a fast server. Only the simulator heeds it.
  std::optional<double> core_speed;
  /// Of that speed, for its feeds' jobs.
  std::uint32_t threads = 1;
  bool trusted_clock = false;
  bool standby = false;
  /// The standby has an encoder of its own.
  bool second_encoder = false;
  Line lines = 1;
  Attachment attachment = Attachment::kOneAddress;
  InputSpec input;
};

struct NetworkSpec {
  bool edges_reach_edges = true;
  bool ipv6 = false;
  /// Each edge is told of one relay, instead of all relays and sources.
  bool join_one_relay = false;
};

struct BurstSpec {
  double loss = 0;
  Duration length{};
  Duration mean_gap{};
};

struct RegionSpec {
  std::string name;
  std::uint32_t relays = 0;
  std::uint32_t edges = 0;
  std::optional<double> relay_uplink_mbps;
  /// What a relay's processor could send if it did nothing else. Only the simulator heeds it.
  std::optional<double> relay_core_mbps;
  std::optional<double> edge_downlink_mbps;
  /// As SourceSpec::core_speed.
  std::optional<double> edge_core_speed;
  std::uint32_t edge_threads = 1;
  std::uint32_t trusted_clocks = 0;
  std::uint64_t viewers = 0;
  Line edge_lines = 1;
  Line relay_lines = 1;
  bool twins = false;
  /// Its edges hear only from nodes that they have lately sent to.
  bool nat = false;
  Attachment relay_attachment = Attachment::kOneAddress;
  Attachment edge_attachment = Attachment::kOneAddress;
  /// Each of its nodes has its own bursts, which hit all of that node's paths at once.
  std::optional<BurstSpec> node_burst;
};

struct PathSpec {
  std::string first_region;
  std::string second_region;
  Range rtt_ms;
  Range asymmetry;
  Range loss;
  double jitter_ms = 0;
  double reorder = 0;
  double duplicate = 0;
  double corrupt = 0;
  std::optional<BurstSpec> burst;
  /// All paths between the two regions have their bursts at the same moments.
  bool one_cable = false;
};

enum class FaultKind : std::uint8_t {
  kKill,
  kPause,
  kIsolate,
  kMute,
  /// The node can send, and hears nothing.
  kDeafen,
  kCut,
  kDegrade,
  kReroute,
  kClockStep,
  kClockDrift,
  /// SIGTERM; undone by starting the program again, on the same clock.
  kDrain,
  /// `lockstep upgrade`. It excuses no frame.
  kUpgrade,
  /// The node's public port changes.
  kNewPort,
  /// The node's public address changes, and a relay's name resolves to the new one.
  kNewAddress,
  /// IP packets of more than `bytes` between `node` and `peer` are lost.
  kDropLarge,
  /// The node's lines carry `limit` each way, and the node is not told.
  kThrottle,
  /// A TCP flow to `node`, from `peer` or else from a server that is `round_trip` away.
  kDownload,
  /// A pause that excuses no frame.
  kStall,
  kLineDown,
  /// The encoder of a source stops; undone by starting it afresh.
  kStopEncoder,
  /// A source hears nothing from its encoder, which runs on.
  kCutInput,
  /// One leg loses what it should have brought.
  kCutLeg,
  /// One leg brings nothing, and then all that it has held.
  kHoldLeg,
  /// One leg is cut, and goes on at a frame's start from a new sender.
  kReconnectLeg,
  /// A host with two addresses loses one.
  kLoseAddress,
  // The operator's controls, which are given at the source `via`.
  /// Of the edge `node` to the relay `peer`.
  kPin,
  kBan,
  kRevoke,
  kLatency,
  kOffAir,
  /// A new table of rights, and a new part for every host.
  kPlan,
  /// The channels of the edges `node` change to `feed`, `add` later.
  kSwitch,
};

/// For any control to be logged and obeyed.
inline constexpr Duration kObeyWithin = 5s;

inline bool is_control(FaultKind kind) { return kind >= FaultKind::kPin; }
inline bool is_of_leg(FaultKind kind) {
  return kind >= FaultKind::kCutLeg && kind <= FaultKind::kReconnectLeg;
}

/// As in the file, such as "clock_step".
std::string_view to_string(FaultKind kind);

inline constexpr std::string_view kMainFeed = "main";
inline constexpr std::string_view kBusiestRelay = "busiest-relay";

struct FaultSpec {
  FaultKind kind = FaultKind::kKill;
  TrueTime begin{};
  TrueTime end = kEndOfTime;
  /// Each node that is named may get it up to this much later, and for this much longer.
  Duration scatter{};
  Duration stretch{};
  std::string node;
  std::string peer;
  /// What `run` upgrades to, as a path from the lab's own folder.
  std::string program = "lockstep";
  double loss = 0;
  Duration add{};
  double drift_ppm = 0;
  LineLimit limit;
  /// Otherwise every line; for a download, the first.
  std::optional<Line> line;
  Duration round_trip{};
  /// The flow runs from `node` to the server.
  bool upload = false;
  size_t bytes = 0;
  Face face = Face::kUsual;
  Duration latency{};
  std::string via;
  /// A place in InputSpec::legs.
  size_t leg = 0;
  /// A leg that reconnects goes on with the muxer that it did not have.
  bool changes_muxer = false;
  /// A leg that was held catches up at so many times its pace. Otherwise all comes at once.
  std::optional<double> speed;
  /// The extra feed that a plan adds.
  std::string adds;
  /// The only feed whose encoder stops, if not all do.
  std::string feed;

  /// For a hold: when the leg brings what is `due` then.
  [[nodiscard]] TrueTime held_until(TrueTime due) const {
    if (due < begin) return due;
    return std::max(due, end + (speed ? from_seconds(to_seconds(due - begin) / *speed) : 0s));
  }
};

struct Scenario {
  /// The file's name without its ending.
  std::string name;
  Duration length{};
  std::uint64_t seed = 1;
  Duration latency = 1200ms;
  FeedSpec feed;
  std::vector<ExtraFeedSpec> extra_feeds;
  ClockSpec clocks;
  SourceSpec source;
  NetworkSpec network;
  std::vector<RegionSpec> regions;
  std::vector<PathSpec> paths;
  /// In order of time, with repeats written out.
  std::vector<FaultSpec> faults;
};

/// Says what is wrong and where.
class ScenarioError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// How much a scenario must describe.
enum class Needs : std::uint8_t {
  kWholeWorld,
  /// Only the latency, the source, the regions and the feeds' rights, as for real machines.
  kNodesOnly,
};

/// Each override is "key=value", as in "feed.mbps=2", "region.0.edges=6" or "path.*.loss=0.1".
/// Both throw ScenarioError.
Scenario parse_scenario(std::string_view text, const std::string& name,
                        const std::vector<std::string>& overrides = {},
                        Needs needs = Needs::kWholeWorld);
Scenario load_scenario(const std::filesystem::path& file,
                       const std::vector<std::string>& overrides = {},
                       Needs needs = Needs::kWholeWorld);

}  // namespace lockstep::lab
