#pragma once

#include <deque>

#include "core/control/control.h"
#include "core/host/host.h"
#include "core/telemetry/telemetry.h"
#include "lab/check/checker.h"
#include "lab/sim/network.h"
#include "lab/sim/oscillator.h"
#include "lab/world/download.h"
#include "os/net/reply_addresses.h"

namespace lockstep::lab {

/// One simulated machine. It does for a Host what the program and the kernel do, taking no time.
/// While it runs it touches nothing of another's but an inbox, so machines may run side by side.
class SimulatedMachine final : public Platform, public FrameOutput {
 public:
  struct Logged {
    TrueTime when;
    NodeIndex node;
    Event event;
  };

  SimulatedMachine(const World& world, NodeIndex index, Network& network, Checker& checker);

  /// Does all that happens before `end`, which is at most the network's least delay away.
  void run_until(TrueTime end);

  // The rest is for the times between runs.

  /// A datagram from the encoder, which arrives at `when`.
  void add_input(TrueTime when, ByteView bytes);
  void begin_fault(TrueTime now, const Fault& fault);
  void end_fault(TrueTime now, const Fault& fault);
  /// As an operator's command does; like that, it fails unless the program is running.
  void issue(TrueTime now, const ControlRecord& record);
  /// As when the names in the node's file are looked up again.
  void look_up_contacts();
  void add_drift(TrueTime now, double ppm);
  void add_download(TrueTime now, Download& download, Download::Half half);

  Port& port() { return port_; }
  /// Nothing while the program is not running.
  [[nodiscard]] std::optional<NodeStatus> status(TrueTime now) const;
  /// Of all its runs of the program.
  [[nodiscard]] std::uint64_t clock_bytes() const;
  /// Events since the last call.
  std::vector<Logged> take_log() { return std::exchange(log_, {}); }

 private:
  /// What a socket holds, in order of arrival.
  using Socket = std::deque<PacketPtr>;

  MutableBytes add_datagram(LineIndex line, const Address& to, size_t size) override;
  void report(Event event) override;
  FrameOutput& output_for(const std::string& /*feed*/) override { return *this; }
  void feed_opened(LocalTime now, Node& node) override;
  bool output(const FramePtr& frame, LocalTime due, LocalTime latest) override;

  void start_program(TrueTime now);
  void stop_program();
  [[nodiscard]] NodeSettings settings() const;
  [[nodiscard]] TrueTime next_turn() const;
  /// Returns whether one had work to do before `end`.
  bool step_download(TrueTime end);
  [[nodiscard]] bool is_addressed_by(const Packet& packet) const;
  [[nodiscard]] Face face_towards(const Address& peer);
  void receive(PacketPtr packet);
  void take_turn();
  void set_timer();

  const World& world_;
  NodeIndex index_;
  Network& network_;
  Checker& checker_;
  Port port_;
  FrameCutter cutter_;
  std::uint32_t boots_ = 0;
  Oscillator oscillator_;
  /// The rate to go back to when a clock_drift ends.
  double sound_drift_ppm_ = 0;

  TrueTime now_ = kNodesStart;
  TrueTime timer_{};
  TrueTime listen_at_{};
  TrueTime chores_at_{};
  TrueTime stop_at_ = kEndOfTime;
  // How many faults of each kind hold it now.
  int downs_ = 0;
  int pauses_ = 0;
  int input_cuts_ = 0;
  std::optional<Face> lost_face_;

  /// The program's choice of address, or a forwarding NAT's.
  ReplyAddresses replies_;
  /// The revocations and controls on its disk.
  Bytes stored_records_;

  std::vector<std::pair<Download*, Download::Half>> downloads_;

  Socket socket_;
  Socket input_;
  /// Where a packet that is going to be lost is written.
  Bytes scrap_;
  std::uint32_t packets_sent_ = 0;
  std::uint32_t starts_ = 0;
  std::uint64_t earlier_clock_bytes_ = 0;
  std::vector<Logged> log_;
  std::unique_ptr<Telemetry> telemetry_;
  std::unique_ptr<Host> host_;
};

}  // namespace lockstep::lab
