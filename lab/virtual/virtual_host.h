#pragma once

// The program in virtual time. It does for a Host what src/app/program does, and takes no time over
// it. The simulator and every test of whole nodes run on this one class, so that what the program
// learns to do is added here once.

#include <map>

#include "core/host/host.h"
#include "core/telemetry/telemetry.h"

namespace lockstep::lab {

using JobRunner = std::function<void(size_t count, const std::function<void(size_t)>& job)>;

/// What a VirtualHost runs on.
class VirtualMachine : public DatagramSink, public EventSink {
 public:
  [[nodiscard]] virtual LocalTime now() const = 0;
  [[nodiscard]] virtual UtcTime date() const = 0;
  /// Such an edge begins to play only when it has the latest decisions.
  [[nodiscard]] virtual bool has_channel() const { return false; }
  /// A frame that is soon due. It may be shown several times.
  virtual void foresee(const std::string& /*feed*/, const Frame& /*frame*/) {}
  /// As Switcher::needs_more_of.
  [[nodiscard]] virtual bool needs_more_of(const std::string& /*feed*/) const { return false; }
  /// A frame that leaves inside its window.
  virtual void play(const std::string& feed, const FramePtr& frame) = 0;
  /// If it is set, it takes the place of Platform::run_jobs.
  [[nodiscard]] virtual const JobRunner* job_runner() const { return nullptr; }
};

class VirtualHost final : public Platform {
 public:
  struct Setup {
    NodeSettings settings;
    Credentials credentials;
    SecretSeed seed{};
    std::vector<FeedSettings> feeds;
    /// In an upgrade, what hand_over() gave.
    Bytes handed_over;
  };
  /// What one run of the program leaves for the next.
  struct Disk {
    Control::Stored decisions;
    Bytes memory;
    /// A reboot must empty it.
    Bytes clocks;
    /// Kept only if it is set, since a large world's would fill the memory.
    std::optional<std::vector<NodeEntry>> as_run;
  };

  /// `disk` must outlive it.
  VirtualHost(Setup setup, Disk& disk, VirtualMachine& machine);
  ~VirtualHost() override;
  VirtualHost(const VirtualHost&) = delete;
  VirtualHost& operator=(const VirtualHost&) = delete;

  /// One round of the event loop. `read` hands the Host all that has arrived. Returns when to take
  /// the next turn, unless something arrives first.
  LocalTime take_turn(const std::function<void(Host&)>& read);

  /// As on SIGTERM: a relay first hands its children over.
  void terminate();
  [[nodiscard]] bool has_exited() const;
  /// The last thing that a program does if it is not killed.
  void close_record();
  /// As Host::hand_over(). It sends nothing from then on, and leaves the disk alone.
  Bytes hand_over();
  /// Once that has played out.
  void take_last_entries(VirtualHost& predecessor);

  [[nodiscard]] Host& host() { return host_; }
  [[nodiscard]] const Host& host() const { return host_; }
  [[nodiscard]] LocalTime now() const { return machine_.now(); }
  /// Of one of the host's open feeds.
  [[nodiscard]] const Telemetry& telemetry(const Node& node) const {
    return watches_.at(&node)->telemetry;
  }
  [[nodiscard]] ClusterSnapshot cluster(const Node& node) const {
    return watches_.at(&node)->collector.snapshot();
  }

 private:
  class Output final : public FrameOutput {
   public:
    Output(VirtualMachine& machine, std::string feed) : machine_(machine), feed_(std::move(feed)) {}
    std::vector<TakenCue> play(LocalTime now, Duration shift, std::vector<Cue> cues) override;
    bool note_uncued(Duration /*shift*/, const Frame& frame) override {
      machine_.foresee(feed_, frame);
      return machine_.needs_more_of(feed_);
    }

   private:
    VirtualMachine& machine_;
    std::string feed_;
  };

  /// The program gives the collector a thread. Here it takes no time.
  struct Watch {
    Watch(Host& host, Node& node, Disk& disk, std::uint64_t seed);

    Collector collector;
    Telemetry telemetry;
  };

  MutableBytes add_datagram(LineIndex line, const Address& to, size_t size) override;
  void seal(Cipher& key, MutableBytes datagrams, size_t size) override;
  void report(Event event) override { machine_.report(std::move(event)); }
  FrameOutput& output_for(const std::string& feed) override;
  bool are_outputs_current(LocalTime now) override {
    return !machine_.has_channel() || host_.control().has_caught_up(now);
  }
  void feed_opened(LocalTime now, Node& node) override;
  void feed_closing(LocalTime now, Node& node) override;
  LocalTime run_jobs(LocalTime now, size_t count, const std::function<void(size_t)>& job) override;

  VirtualMachine& machine_;
  Disk& disk_;
  Role role_;
  Random random_;
  LocalTime last_turn_{};
  UtcTime date_of_last_turn_{};
  LocalTime date_due_ = kLongAgo;
  std::optional<LocalTime> exit_by_;
  bool has_handed_over_ = false;
  Bytes unsent_;
  std::map<std::string, Output> outputs_;
  /// It changes nothing that the lab judges but the bytes on the wire, which must count.
  std::map<const Node*, std::unique_ptr<Watch>> watches_;
  Host host_;
  Leftovers leftovers_{host_, Random(random_).next()};
};

}  // namespace lockstep::lab
