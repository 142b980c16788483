#pragma once

#include <deque>

#include "lab/check/checker.h"
#include "lab/check/numbers.h"
#include "lab/sim/census.h"
#include "lab/sim/channel.h"
#include "lab/sim/input_legs.h"
#include "lab/sim/input_path.h"
#include "lab/sim/network.h"
#include "lab/sim/oscillator.h"
#include "lab/sim/processor.h"
#include "lab/virtual/virtual_host.h"
#include "lab/world/download.h"
#include "os/net/reply_addresses.h"

namespace lockstep::lab {

/// One simulated machine. It gives a VirtualHost its clocks, sockets and faults.
/// While it runs it touches nothing of another's but an inbox, so machines may run side by side.
class SimulatedMachine final : public VirtualMachine {
 public:
  struct Logged {
    TrueTime when;
    NodeIndex node;
    Event event;
  };

  SimulatedMachine(const World& world, NodeIndex index, Network& network, Checker& checker,
                   const JobRunner& run_jobs);

  /// Does all that happens before `end`, which is at most the network's least delay away.
  void run_until(TrueTime end);

  // The rest is for the times between runs.

  /// A datagram from the encoder, which leaves it at `when`.
  void add_input(TrueTime when, size_t feed, ByteView bytes);
  /// A source with legs takes its input by these instead.
  [[nodiscard]] bool has_legs() const { return !legs_.empty(); }
  void add_input(size_t feed, const MuxedFrame& frame) { legs_[feed].add(frame); }
  /// Charges a source's processor for a frame that its encoder has begun to send.
  void pay_for_frame(size_t bytes);
  void begin_fault(TrueTime now, const Fault& fault);
  void end_fault(TrueTime now, const Fault& fault);
  /// As an operator's command does; like that, it fails unless the program is running.
  void issue(TrueTime now, const Fault& control, bool begins);
  /// Also tells the checker what only the program could count.
  void stop_program();
  /// As when the names in the node's file are looked up again.
  void look_up_contacts();
  void add_drift(TrueTime now, double ppm);
  void add_download(TrueTime now, Download& download, Download::Half half);

  Port& port() { return port_; }
  /// Of the main feed. Nothing while the program is not running.
  [[nodiscard]] std::optional<NodeStatus> status(TrueTime now) const;
  /// Null while it is not running.
  [[nodiscard]] const VirtualHost* program() const { return program_.get(); }
  /// Of all its feeds and runs of the program.
  [[nodiscard]] std::uint64_t clock_bytes() const;
  /// What it has sent in measured time, and the part of that which was for the first source.
  [[nodiscard]] const Census& sent() const { return sent_; }
  [[nodiscard]] const Census& sent_to_source() const { return sent_to_source_; }
  /// Events since the last call.
  std::vector<Logged> take_log() { return std::exchange(log_, {}); }
  /// The frames played since the last call, each with its feed.
  std::vector<std::pair<size_t, NumberedFrame>> take_played() { return std::exchange(played_, {}); }

 private:
  /// What a socket holds, in order of arrival.
  using Socket = std::deque<PacketPtr>;

  MutableBytes add_datagram(LineIndex line, const Address& to, size_t size) override;
  void seal(Cipher& key, MutableBytes datagrams, size_t size) override;
  void report(Event event) override;
  [[nodiscard]] LocalTime now() const override { return oscillator_.read(present()); }
  [[nodiscard]] UtcTime date() const override { return oscillator_.date(now_); }
  [[nodiscard]] bool has_channel() const override { return channel_.has_value(); }
  void foresee(const std::string& feed, const Frame& frame) override;
  [[nodiscard]] bool needs_more_of(const std::string& feed) const override {
    return channel_ && channel_->needs_more_of(feed);
  }
  void play(const std::string& feed, const FramePtr& frame) override;
  [[nodiscard]] const JobRunner* job_runner() const override {
    return run_jobs_ ? &run_jobs_ : nullptr;
  }

  [[nodiscard]] TrueTime present() const { return now_ + processor_.writing(); }
  void start_program(TrueTime now);
  void make_program(Bytes handed_over);
  void follow_upgrade();
  /// Returns the longest that any input waits in the program.
  Duration prepare_inputs();
  [[nodiscard]] NodeSettings settings() const;
  [[nodiscard]] TrueTime next_readable() const;
  [[nodiscard]] TrueTime next_turn() const;
  /// Returns whether one had work to do before `end`.
  bool step_download(TrueTime end);
  [[nodiscard]] bool is_addressed_by(const Packet& packet) const;
  [[nodiscard]] Face face_towards(const Address& peer);
  void receive(PacketPtr packet);
  /// Puts a plan or a switch to the vote.
  void propose(const Fault& order);
  /// By its part of the last plan.
  [[nodiscard]] std::vector<FeedSettings> planned_feeds() const;
  void follow_plan(Host& host);
  void take_turn();
  void read_sockets(Host& host);

  const World& world_;
  NodeIndex index_;
  Network& network_;
  Checker& checker_;
  const JobRunner& run_jobs_;
  Port port_;
  FrameCutter cutter_;
  size_t feed_being_cut_ = 0;
  std::vector<FrameNumber> written_in_turn_;
  std::uint32_t boots_ = 0;
  Oscillator oscillator_;
  SimulatedProcessor processor_;
  /// The rate to go back to when a clock_drift ends.
  double sound_drift_ppm_ = 0;

  TrueTime now_ = kNodesStart;
  TrueTime timer_{};
  TrueTime listen_at_{};
  /// If its processor is slow, when that will have done the last turn's work.
  TrueTime busy_until_ = kNodesStart;
  // How many faults of each kind hold it now.
  int downs_ = 0;
  int pauses_ = 0;
  int input_cuts_ = 0;
  std::optional<Face> lost_face_;

  /// The program's choice of address, or a forwarding NAT's.
  ReplyAddresses replies_;
  VirtualHost::Disk disk_;
  /// When the plan began whose part it has, and the head of the log at which it last looked.
  TrueTime planned_at_ = kNodesStart;
  Position followed_;

  std::vector<std::pair<Download*, Download::Half>> downloads_;

  Socket socket_;
  InputPath input_;
  /// By feed.
  std::deque<InputLegs> legs_;
  /// Where a packet that is going to be lost is written.
  Bytes scrap_;
  Census sent_;
  Census sent_to_source_;
  /// Of the newest datagram.
  bool is_for_source_ = false;
  std::uint32_t packets_sent_ = 0;
  std::uint32_t starts_ = 0;
  std::uint64_t earlier_clock_bytes_ = 0;
  std::vector<Logged> log_;
  /// By feed.
  std::map<size_t, NumberedOutputs> outputs_;
  std::vector<std::pair<size_t, NumberedFrame>> played_;
  std::optional<SimulatedChannel> channel_;
  /// When the new program of an upgrade is ready to take over.
  TrueTime upgrade_at_ = kEndOfTime;
  /// The old one, while it plays out.
  std::unique_ptr<VirtualHost> predecessor_;
  std::unique_ptr<VirtualHost> program_;
};

}  // namespace lockstep::lab
