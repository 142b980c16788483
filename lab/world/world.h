#pragma once

#include <functional>

#include "core/control/rights_file.h"
#include "core/node/settings.h"
#include "lab/world/scenario.h"

namespace lockstep::lab {

/// A place in World::nodes(): the source, the standby if any, all relays, all edges, then their
/// twins.
using NodeIndex = std::uint32_t;

/// One line of one node.
struct NodeLine {
  NodeIndex node = 0;
  Line line = 0;
};

struct NodeSpec {
  std::string name;
  Role role = Role::kEdge;
  /// A place in Scenario::regions.
  std::uint32_t region = 0;
  Line lines = 1;
  /// Of each line.
  std::optional<double> uplink_bps;
  std::optional<double> downlink_bps;
  bool trusted_clock = false;
  bool behind_nat = false;
  Attachment attachment = Attachment::kOneAddress;
  std::uint64_t viewers = 0;
  /// For a source: 0, or 1 for a standby with an encoder of its own.
  std::uint32_t encoder = 0;
  /// Its index in the whole world, which differs in the world of one feed.
  NodeIndex origin = 0;
  /// The other edge at its site.
  std::optional<NodeIndex> twin;

  /// The face that the others are told of.
  [[nodiscard]] Face known_by() const {
    return attachment == Attachment::kOneAddress ? Face::kUsual : Face::kNamed;
  }
};

/// How a machine's clocks stand when it boots.
struct ClockDraw {
  Duration oscillator_offset{};
  Duration date_offset{};
  double drift_ppm = 0;
  /// The date keeps true time, as under GNSS; otherwise it runs with the oscillator.
  bool disciplined = false;
};

/// No packet arrives sooner, whatever the scenario says.
inline constexpr Duration kShortestPath = 100us;

/// One direction between two nodes' lines.
struct PathDraw {
  const PathSpec* spec = nullptr;
  Duration delay{};
  double loss = 0;
};

/// A fault with its names looked up and its times drawn.
struct Fault : FaultSpec {
  /// By NodeIndex. `nodes` is all false for the busiest relay, until World::aim().
  std::vector<bool> nodes;
  std::vector<bool> peers;
  /// The first node named; the only one, unless the fault is of paths.
  NodeIndex target = 0;
  /// Its place in World::faults().
  std::uint32_t id = 0;

  [[nodiscard]] bool covers(TrueTime time) const { return begin <= time && time < end; }
  [[nodiscard]] bool hits(NodeLine place) const {
    return nodes[place.node] && line.value_or(place.line) == place.line;
  }
  [[nodiscard]] bool runs_from(NodeIndex from, NodeIndex to) const {
    return nodes[from] && peers[to];
  }
  [[nodiscard]] bool joins(NodeIndex one, NodeIndex other) const {
    return runs_from(one, other) || runs_from(other, one);
  }
};

/// Everything that a scenario leaves to its seed. It never changes, so threads may share it.
class World {
 public:
  /// Throws ScenarioError if a fault names no node.
  explicit World(Scenario scenario);

  [[nodiscard]] const Scenario& scenario() const { return scenario_; }
  [[nodiscard]] const std::vector<NodeSpec>& nodes() const { return nodes_; }
  [[nodiscard]] NodeIndex size() const { return static_cast<NodeIndex>(nodes_.size()); }
  /// Sources and relays come before this index, and edges from it on.
  [[nodiscard]] NodeIndex first_edge() const { return first_edge_; }
  [[nodiscard]] std::optional<NodeIndex> find(std::string_view name) const;
  [[nodiscard]] std::uint32_t encoders() const { return scenario_.source.second_encoder ? 2 : 1; }

  /// Feeds are counted from the main one, which is 0.
  [[nodiscard]] size_t feeds() const { return 1 + scenario_.extra_feeds.size(); }
  [[nodiscard]] std::string_view feed_name(size_t feed) const;
  [[nodiscard]] const FeedSpec& feed_spec(size_t feed) const {
    return feed == 0 ? main_feed_ : scenario_.extra_feeds[feed - 1];
  }
  /// The main feed, for a name that no other has.
  [[nodiscard]] size_t feed_named(std::string_view name) const;
  /// Whether `node` has a right to it, as every source and relay has.
  [[nodiscard]] bool may_have(NodeIndex node, size_t feed) const;
  /// Whether the hosts have been told of it by `time`. A plan may add it later.
  [[nodiscard]] bool is_planned(size_t feed, TrueTime time) const;
  /// Whether any switch names it. Its channel begins with the main feed.
  [[nodiscard]] bool has_channel(NodeIndex edge) const;
  /// How many edges of the whole world have a right to it.
  [[nodiscard]] size_t takers(size_t feed) const;
  /// The order in which feeds get a short line: the file's. It is empty if there is only one.
  [[nodiscard]] std::vector<std::string> priority() const;
  /// The world as one feed sees it: its Scenario::feed is that feed, and it lacks the edges that
  /// have no right. The operator's controls, but for revocations, are the main feed's alone.
  [[nodiscard]] World of_feed(size_t feed) const;
  /// Of a world that of_feed() made: which feed it is for, and what it sees of the whole world.
  [[nodiscard]] size_t feed() const { return feed_; }
  [[nodiscard]] std::optional<NodeIndex> own_index(NodeIndex origin) const;
  [[nodiscard]] std::optional<Fault> own_fault(Fault fault) const;

  [[nodiscard]] TrueTime measured_end() const { return kMeasuredStart + scenario_.length; }
  /// When the last measured frame has had its turn. The encoder runs until then.
  [[nodiscard]] TrueTime run_end() const { return measured_end() + scenario_.latency + 500ms; }

  /// Those that begin in measured time, in order of time.
  [[nodiscard]] const std::vector<Fault>& faults() const { return faults_; }
  /// `fault`, turned on the relay with the highest `recent_bytes` if it names the busiest.
  [[nodiscard]] Fault aim(Fault fault,
                          const std::function<std::uint64_t(NodeIndex)>& recent_bytes) const;

  /// `boot` counts from 0.
  [[nodiscard]] ClockDraw clock(NodeIndex node, std::uint32_t boot) const;
  [[nodiscard]] PathDraw path(NodeLine from, NodeLine to) const;
  /// What a line's random draws go by.
  [[nodiscard]] std::uint64_t key(NodeLine end) const {
    return nodes_[end.node].origin + (std::uint64_t{end.line} << 32U);
  }

  /// The lines of sources and relays whose addresses `node` is told.
  [[nodiscard]] std::vector<NodeLine> contacts(NodeIndex node) const;
  [[nodiscard]] NodeSettings settings(NodeIndex node,
                                      const std::function<Address(NodeLine)>& address_of) const;
  /// The main feed, and the others that `node` publishes or has a right to play.
  [[nodiscard]] std::vector<FeedSettings> feed_settings(NodeIndex node) const;
  [[nodiscard]] Authority authority() const {
    return {std::string(kMainFeed), secret("authority", 0)};
  }
  /// Keys that follow from the seed, and so are no secret: for the lab alone. Valid for a year
  /// either side of `date`.
  [[nodiscard]] Credentials credentials(NodeIndex node, UtcTime date) const;
  [[nodiscard]] Credentials admit(const Authority& by, NodeIndex node,
                                  const SecretSeed& node_secret, UtcTime issued,
                                  UtcTime expires) const;
  /// The table of rights, signed; nothing if there is only one feed, which every edge may have.
  [[nodiscard]] RightsFile rights(const Authority& by, UtcTime date) const;
  /// What the operator gives as a control begins or ends, with keys that were made for `date`.
  [[nodiscard]] ControlRecord order(const Fault& control, bool begins, UtcTime date) const;
  [[nodiscard]] SecretSeed secret(std::string_view purpose, std::uint64_t first,
                                  std::uint64_t second = 0) const;

  /// A stream of its own for each purpose, so that one draw never moves another.
  [[nodiscard]] Random random(std::string_view purpose, std::uint64_t first = 0,
                              std::uint64_t second = 0) const;

 private:
  void add_nodes();
  void add_faults(const FaultSpec& spec, Random draws);
  void check_target(const Fault& fault) const;
  [[nodiscard]] Fault look_up(const FaultSpec& spec) const;
  [[nodiscard]] std::vector<bool> nodes_named(const std::string& name, bool allow_region) const;

  Scenario scenario_;
  /// The world of one feed has that feed in its scenario instead.
  FeedSpec main_feed_ = scenario_.feed;
  std::vector<NodeSpec> nodes_;
  NodeIndex first_edge_ = 0;
  size_t feed_ = 0;
  /// Places in Scenario::paths, by pair of regions.
  std::vector<size_t> path_table_;
  std::vector<Fault> faults_;
};

}  // namespace lockstep::lab
