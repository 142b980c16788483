#pragma once

// The old program's side of an upgrade on air.
//
// The new program starts beside the old, with its sockets, and reads the node's files. Until then
// nothing has changed, so most failures cost nothing. Then the old one leaves the network and the
// new one joins it, as after a restart. The latency hides that: an edge's old program plays the
// frames that it already holds, and a source's new one is given the last of the input again.
//
// The old process stays until the new one has worked for a while. If that fails meanwhile, the old
// program is started in its place, in just the same way. journal/upgrades.md has the other designs.

#include <sched.h>

#include <functional>
#include <thread>

#include "app/upgrade/successor.h"
#include "core/base/event.h"

namespace lockstep {

/// It waits for the new program on a thread of its own, and is called from the node's.
class Handover {
 public:
  using Answer = std::function<void(bool succeeded, std::string_view text)>;

  /// Make it before any thread is bound to some processors.
  Handover(std::string node_file, EventSink& log);

  /// `answer` is called once, from any thread. The new program is not counted as ready until
  /// the inputs have a `history` of that length to give it.
  void begin(const std::filesystem::path& program, Duration history, const Answer& answer);
  [[nodiscard]] bool is_under_way() const { return is_under_way_; }
  /// Since when the new program has waited for commit() or call_off(), or kNever.
  [[nodiscard]] LocalTime ready_at() const { return ready_at_; }
  void call_off(std::string why);
  /// False if the new program has failed after all. Otherwise finish() must follow.
  bool commit();
  [[nodiscard]] bool is_committed() const { return is_committed_; }
  /// Unless it is committed: calls it off, and waits until the sockets are let go.
  void withdraw();
  /// The node has left the network.
  void go(Bytes state);
  /// It has played its last frame.
  void note_played_out(Bytes last_entries);
  /// The node has closed all that it held. Returns, when this process may end, whether another runs
  /// the node. That one gets each signal that comes meanwhile.
  bool finish(const std::function<std::optional<int>()>& next_signal);

 private:
  void run(const std::stop_token& stop, const std::filesystem::path& program, Duration history,
           const Answer& answer);
  /// Whichever thread does so first decides whether the node leaves the network.
  bool take_offer() { return ready_at_.exchange(kNever) != kNever; }
  /// Gives it the node, and returns once it has proved itself. Throws if it fails.
  void install(Successor& next, bool needs_proof);
  /// Returns what became of the node.
  std::string go_back(const std::vector<LastingSocket>& sockets, bool has_worked);

  std::string node_file_;
  EventSink& log_;
  cpu_set_t processors_{};

  std::atomic<bool> is_under_way_ = false;
  std::atomic<LocalTime> ready_at_ = kNever;
  std::atomic<bool> is_committed_ = false;
  std::atomic<bool> has_ended_ = false;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> must_reload_ = false;
  std::atomic<bool> has_failed_ = false;
  // Each of these flags is set after the member that follows it.
  std::atomic<bool> is_called_off_ = false;
  std::string why_called_off_;
  std::atomic<bool> has_gone_ = false;
  Bytes state_;
  std::atomic<bool> has_played_out_ = false;
  Bytes last_entries_;
  /// Last, so that it ends before the rest goes.
  std::jthread thread_;
};

}  // namespace lockstep
