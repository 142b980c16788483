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

  /// Where to open the URL, which is always the same one. A caller gets each place in turn, and the
  /// one that last answered every second time. May block, and throws.
  Place locate(const StreamUrl& url);
  /// All of a caller's places, by the last answer for its names, which it asks for again. It never
  /// blocks, and throws if the URL's interface has gone.
  std::vector<Place> look_again(const StreamUrl& url);
  /// The caller has been answered at the place that it was last given.
  void note_answer();
  /// Whether another place answered before than the one that the caller was last given.
  [[nodiscard]] bool is_trying_another() const { return is_trying_another_; }
  /// From now on locate() waits for no name.
  void give_up() { has_given_up_ = true; }
  /// Ends the watching, which may take a moment, and leaves its names to any that takes its place.
  void end();
  /// Whether locate() has a better answer than its last.
  [[nodiscard]] bool has_moved() const { return moved_; }

 private:
  void watch(const std::stop_token& stop, const StreamUrl& url);
  void look(const StreamUrl& url, bool at_names_too);
  // These need the lock.
  void ask_for_names(const StreamUrl& url);
  void await_names(const StreamUrl& url);
  Place next_call(std::vector<Place> places);

  std::function<void()> on_move_;
  size_t calls_ = 0;
  Address called_;
  std::optional<Address> answered_;
  bool is_trying_another_ = false;
  std::mutex mutex_;
  /// The URL's host and sender, and what they stand for.
  std::pair<std::string, std::string> asked_;
  Names names_;
  std::future<Names> answer_;
  std::atomic<bool> has_given_up_ = false;
  Place place_;
  std::atomic<bool> moved_ = false;
  std::jthread thread_;
};

}  // namespace lockstep::io
