#pragma once

#include <fstream>
#include <future>

#include "lab/deploy/node_file.h"
#include "lab/deploy/work_folder.h"
#include "lab/real/agenda.h"
#include "lab/real/emulator.h"
#include "lab/real/feeder.h"
#include "lab/real/live_checker.h"
#include "lab/real/machine.h"
#include "lab/real/stall_meter.h"
#include "lab/viewers/audience.h"

namespace lockstep::lab {

/// Where one node stands in a run.
struct Placement {
  NodeIndex node = 0;
  /// On its first line it must send from this address, and is heard at `known_as`.
  Address listen;
  Address known_as;
  /// Where a source reads the main feed, or an edge writes it; and likewise each extra feed.
  Address feed;
  std::vector<Address> extra_feeds;
  /// Where an edge writes its channel, if it has one.
  std::optional<Address> channel;

  [[nodiscard]] const Address& address_for(size_t number) const {
    return number == 0 ? feed : extra_feeds[number - 1];
  }
};

struct RigOptions {
  /// Keeps the nodes' files, the merged log and each second's CPU and memory here.
  std::filesystem::path keep;
  /// See Feeder::Plan::command.
  std::string encoder_command;
  /// Has ffmpeg encode each feed live instead.
  bool video = false;
  /// Another build of `lockstep` than the one beside this program.
  std::filesystem::path program;
  /// A folder of keys and rights that that build can read, if it cannot read this one's.
  std::filesystem::path keys;

  // All optional.
  /// Gives each feed its own `encoder_command`.
  std::function<std::string(size_t feed)> encoder_of;
  /// The sources' table in place of the world's, for the date at which measured time begins.
  std::function<RightsFile(UtcTime)> rights;
  /// Changes a node's file before it is written.
  std::function<void(const std::vector<Placement>&, NodeIndex, NodeFile&)> adjust_file;
  /// Changes how a node is started, such as to pin it to a core.
  std::function<void(NodeIndex, Command&)> adjust_command;
  /// Runs another program in a node's place.
  std::function<Command(const std::vector<Placement>&, NodeIndex)> stand_in;
  /// A stand-in that cannot be told which address to send from.
  std::optional<NodeIndex> unbound;
  /// How a long run stands, each minute, on a thread of the rig's. It must not throw.
  std::function<void(const Report&)> on_interim_report;
  /// Each edge's output of the main feed as it comes, on a thread of the rig's.
  std::function<void(NodeIndex, ByteView)> on_output;
  /// Each line of each node's log.
  std::function<void(NodeIndex, std::string_view)> on_log;
  /// Each fault once aimed, as it begins and as it ends.
  std::function<void(const Fault&, bool ended)> on_fault;
  Emulator::Observer on_packet;
};

/// Runs a scenario on real processes on this machine, and has the checker judge it.
/// Time starts when it is made. No process outlives it.
class Rig {
 public:
  Rig(const World& world, RigOptions options);

  /// Goes on to the scenario's end, or to a signal. Throws if a node cannot start.
  Report run();

  // For displays, on the thread that calls run().
  Agenda& agenda() { return agenda_; }
  [[nodiscard]] const TrueClock& clock() const { return clock_; }
  [[nodiscard]] const std::vector<Placement>& places() const { return places_; }
  [[nodiscard]] EdgeProgress progress(NodeIndex edge);
  LiveChecker& checker() { return checker_; }

 private:
  void place_nodes();
  Command prepare_node(const Placement& place);
  void start_taps();
  void start_channel_taps();
  void start_feeders();
  void start_feeder(size_t feed, std::uint32_t encoder);
  void plan_audience();
  void judge_audience(Report& report);
  void plan_fault(const Fault& planned);
  void begin_fault(Fault fault);
  /// Without the feeds that a later plan adds.
  [[nodiscard]] NodeFile file_at(NodeIndex node, TrueTime time) const;
  /// Blocks until the source has answered. The checker finds out if it failed.
  void apply(const Fault& plan) const;
  void give_order(const Fault& control, bool begins);
  void note_line(NodeIndex node, std::string_view line);
  void note(TrueTime when, std::string_view who, std::string_view what);
  void look_for_crashes();
  void sample_usage();
  void tell_of_breach(NodeIndex node, std::string kind, TrueTime when, std::string detail);
  void tell_of_usage();
  Report conclude(TrueTime ended);
  void add_lab_figures(Report& report);

  const World& world_;
  RigOptions options_;
  WorkFolder folder_;
  std::ofstream log_;
  std::ofstream usage_log_;
  TrueClock clock_;
  Agenda agenda_;
  Loopback loopback_;
  Emulator emulator_;
  StallMeter stall_meter_;
  std::vector<Placement> places_;

  /// By feed.
  std::vector<World> feed_worlds_;
  /// By encoder, of the main feed, if there are viewers to check against them.
  std::vector<std::vector<Sighting>> frames_sent_;
  std::vector<std::string> last_lines_;
  /// Kept by the checker's thread.
  Duration encoder_lag_{};
  LiveChecker checker_;

  std::deque<Machine> machines_;
  std::optional<Taps> taps_;
  std::optional<Taps> channel_taps_;
  std::deque<Feeder> feeders_;
  std::optional<Audience> audience_;
  /// The operator's commands, which the agenda must not wait for.
  std::deque<ChildProcess> commands_;
  std::map<NodeIndex, NodeFile> files_;
  std::vector<std::future<void>> plans_;
};

}  // namespace lockstep::lab
