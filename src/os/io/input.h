#pragma once

// A source's input. Each leg has a thread that opens it, reads it, and opens it again when it
// fails. Opening may block on a name or a peer, and that must never hold up the node.

#include <memory>
#include <optional>
#include <vector>

#include "core/base/event.h"
#include "core/input/input_handover.h"
#include "core/input/slate.h"
#include "core/ts/input_sink.h"
#include "os/io/stream_url.h"

namespace lockstep {

class Input {
 public:
  /// `events` is called from those threads.
  Input(const std::vector<StreamUrl>& legs, EventSink& events);
  ~Input();
  Input(const Input&) = delete;
  Input& operator=(const Input&) = delete;

  /// Replaces the legs. One that is in both lists goes on undisturbed. One that is dropped while it
  /// is on air is read until another can take over, for 10 s at most, unless a new one needs its
  /// port. Never blocks.
  void set(const std::vector<StreamUrl>& legs);
  /// Stops reading a dropped leg at once if it may bring what another feed's `legs` are meant for.
  void give_way_to(const std::vector<StreamUrl>& legs);
  /// Names the feed's slate, or with an empty path none, and reads it afresh. Never blocks.
  void set_slate(const std::filesystem::path& file);
  /// Null if there is none. Call it now and then.
  std::shared_ptr<const io::SlateClip> poll_slate();
  /// Whether, as of that call, its first reading has yet to succeed or fail.
  [[nodiscard]] bool is_slate_awaited() const;
  /// For the next program, in an upgrade.
  [[nodiscard]] io::InputHandover hand_over() const;
  /// Before the first drain(), which then waits until the legs have read their histories.
  void take_over(io::InputHandover handed);
  /// Stops all legs for good. Never blocks.
  void request_stop();
  /// Whether a thread may still take datagrams from a UDP or RTP socket.
  [[nodiscard]] bool reads_udp() const;

  // As in Legs.
  void set_shed(bool is_shed);
  [[nodiscard]] LocalTime added_at() const;

  /// Readable while drain() has something to hand over. Never changes.
  [[nodiscard]] int fd() const;
  /// Whether it is readable, without a system call.
  [[nodiscard]] bool is_ready() const;
  /// Hands over what has arrived, with its arrival times. Never blocks. Call it every 10 ms or so
  /// even if nothing has, to end the wait for what one leg lost. `slack` is what the latency
  /// leaves for such waits. Where that is ample, UDP waits in its socket for this call, and does
  /// not make fd() readable.
  void drain(InputSink& sink, std::optional<Duration> slack = {});

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
