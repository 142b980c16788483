#pragma once

// One stream of an SRT port. All listeners of the program that have the same port, and agree on
// what belongs to it, share its sockets and one thread. That thread gives each caller to the
// listener whose stream id it named, and whose passphrase it has shown.

#include <atomic>
#include <deque>
#include <memory>
#include <optional>

#include "os/io/srt_screen.h"

namespace lockstep::io {

class SrtPort;

/// No call but the destructor blocks. The port is opened, and opened again, by its own thread.
class SrtListener {
 public:
  /// `worker` is told of refusals, and is demanded for each caller.
  SrtListener(const StreamUrl& url, Worker& worker);
  ~SrtListener();
  SrtListener(const SrtListener&) = delete;
  SrtListener& operator=(const SrtListener&) = delete;

  /// A caller that is waiting.
  std::optional<SrtSocket> accept();
  /// It has no connection, as at first. Until the next caller, the worker's health is the port's.
  void rest();
  /// Asks its worker to hang up on those who are connected now. They may call again.
  void dismiss();
  bool take_dismissal();
  /// Its last receiver has hung up on a working stream.
  void note_left() { was_left_ = true; }
  /// Whether that is so, and since then the port has worked and its taker has not called, even in
  /// vain. A statement blames the taker by this. It takes no lock.
  [[nodiscard]] bool was_left() const { return was_left_; }
  /// Whether its taker has called since the last time, even in vain. The taker may have hung up at
  /// another hub, so the record tells of it. It takes no lock.
  bool take_call() { return was_called_.exchange(false); }
  /// Whether the port has failed, so that nobody would hear a call. It takes no lock.
  [[nodiscard]] bool is_deaf() const { return is_deaf_; }
  /// Starts the port's thread if the host refused that before.
  void review();
  /// It takes no more callers, and the port closes with its last listener.
  void close();
  /// After close(): whether the destructor would not have to wait.
  [[nodiscard]] bool has_closed() const;

 private:
  friend class SrtPort;

  SrtScreen::Stream stream_;
  Worker& worker_;
  std::shared_ptr<SrtPort> port_;
  std::atomic<bool> was_left_ = false;
  std::atomic<bool> was_called_ = false;
  std::atomic<bool> is_deaf_ = false;
  // These need the port's lock.
  std::deque<SrtSocket> callers_;
  bool is_resting_ = true;
  bool is_dismissed_ = false;
};

}  // namespace lockstep::io
