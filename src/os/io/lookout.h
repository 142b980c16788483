#pragma once

// Names, routes and interfaces change while a socket is open, and a socket that only listens or
// only sends is never told. This watches them, on a thread of its own since a name can take
// seconds. A socket is opened anew only when its place has gone and there is another.
//
// A caller needs no watching: it stays while it is answered, and looks again for each call.
//
// A look-up cannot be cut short, so it runs on a thread that nothing waits for. While name servers
// are silent, their last answer holds.

#include <atomic>
#include <condition_variable>
#include <functional>
#include <future>
#include <mutex>
#include <thread>

#include "os/io/place.h"

namespace lockstep::io {

class Lookout {
 public:
  /// `on_move` is called from that thread.
  explicit Lookout(std::function<void()> on_move) : on_move_(std::move(on_move)) {}

  /// Where to open the URL, which is always the same one. A caller gets each place in turn. May
  /// block, and throws.
  Place locate(const StreamUrl& url);
  /// From now on locate() waits for no name.
  void give_up() { has_given_up_ = true; }
  /// Ends the watching, which may take a moment.
  void end() { thread_ = {}; }
  /// Whether locate() has a better answer than its last.
  [[nodiscard]] bool has_moved() const { return moved_; }

 private:
  void watch(const std::stop_token& stop, const StreamUrl& url);
  void look(const StreamUrl& url, bool at_names_too);
  // These need the lock.
  void ask_for_names(const StreamUrl& url);
  void await_names(const StreamUrl& url);

  std::function<void()> on_move_;
  size_t calls_ = 0;
  std::mutex mutex_;
  Names names_;
  std::future<Names> answer_;
  std::atomic<bool> has_given_up_ = false;
  Place place_;
  std::atomic<bool> moved_ = false;
  std::jthread thread_;
};

}  // namespace lockstep::io
