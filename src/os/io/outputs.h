#pragma once

// An edge's outputs. No call but the destructor blocks, and no output can delay another: plain UDP
// and RTP leave at once, and all others have a queue and a thread. Never make two calls at once.

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "core/base/delivery.h"
#include "core/base/event.h"
#include "core/base/frame.h"
#include "os/io/receiver_note.h"
#include "os/net/baton.h"

namespace lockstep {

struct OutputStatus {
  /// The URL without its secrets, and numbered if another is spelled alike.
  std::string name;
  bool working = false;
  /// What is wrong, or who is connected.
  std::string detail;
  std::uint64_t frames = 0;
  std::uint64_t bytes = 0;
  /// Frames that this output missed because it was blocked or broken.
  std::uint64_t dropped_frames = 0;
  /// Frames that it took after their window, as its URL allows.
  std::uint64_t late_frames = 0;
  /// That its URL names, if any.
  std::string site;
  /// Whether one is connected. Nothing for an output without connections, which cannot tell.
  std::optional<bool> has_receiver;
  /// What its URL selects and the feed lacks, if anything.
  std::string lacks;
};

using SelectionsBySite = std::map<std::string, TrackSelection, std::less<>>;

/// A frame whose time has come, for the outputs that have this shift.
struct Release {
  FramePtr frame;
  LocalTime due{};
  Duration shift{};
  /// The host woke after the frame's window, so outputs that are timed by the write skip it.
  bool is_late = false;
  /// When that window ends, if sooner than usual. It is kLongAgo for a frame that is of no use
  /// without a keyframe that was late.
  LocalTime latest = kNever;
  /// Those that have a right to the frame. An output that names any other site is not given it.
  std::vector<std::string_view> sites;
  /// Its channel waits to hear a twin's RTP numbers, so outputs that need those skip it.
  bool lacks_numbers = false;
  /// For a hub's streams, these take the place of the URLs'. It may be null.
  std::shared_ptr<const SelectionsBySite> selections;
};

/// For a frame whose write ended so long after its time.
Event late_event(const FrameLabel& frame, Duration late);

class Outputs {
 public:
  /// `events` is called from the outputs' own threads too.
  /// In an upgrade, they follow the last program's outputs of the same `feed`.
  explicit Outputs(EventSink& events, std::string feed = "");
  /// Gives recordings and pipes a moment to finish.
  ~Outputs();
  Outputs(const Outputs&) = delete;
  Outputs& operator=(const Outputs&) = delete;

  /// Replaces the set. An output that is in both the old set and the new one is not disturbed,
  /// and a new one goes on from where an earlier one to the same receiver ended.
  void set(const std::vector<StreamUrl>& urls);
  /// What a receiver has had, on its way from one feed's outputs to another's.
  struct Moved;
  using Moves = std::vector<std::shared_ptr<const Moved>>;
  /// Before set(`urls`) here or anywhere: gives up the receivers that are not among those, but are
  /// among `all` of the host's.
  void give_up(const std::vector<StreamUrl>& urls, const std::vector<StreamUrl>& all, Moves& moves);
  /// Before set(`urls`): takes those of them out of `moves`. Unless they have had
  /// the `same_frames` there, their last ones say nothing of which are repeats.
  void take_on(const std::vector<StreamUrl>& urls, Moves& moves, bool same_frames);
  /// Before the first frame: takes up what notes() gave before a restart, here or in other feeds.
  void recall(const std::vector<ReceiverNote>& notes);
  /// Of the receivers that have had a frame. Their feed is left empty.
  [[nodiscard]] std::vector<ReceiverNote> notes() const;
  /// The same two for the outputs' names.
  void recall_names(const std::vector<OutputName>& names);
  [[nodiscard]] std::vector<OutputName> names() const;
  /// The next program's outputs wait for these batons, so set them before it is started. Throws
  /// what `make` does.
  void set_batons(Baton::Maker make);
  /// Passes each output to the next program, unless it `has_more` frames to come at its shift.
  void hand_over(const std::function<bool(Duration shift)>& has_more);
  /// Hangs up on the receivers of that taker's stream at a hub. They may call again.
  void dismiss_receivers(std::string_view site);
  /// Sends the frame to unpaced UDP and RTP outputs, in one system call each, and queues it for the
  /// rest, and for any that would keep the caller long.
  void write(const Release& release);
  /// How long the slowest output that is timed by the write would take over that frame. This and
  /// the next alone may be called during a write.
  [[nodiscard]] Duration write_time(const Frame& frame) const;
  /// The frame that follows the last at that shift is in hand, and will be `due` after a pause.
  void expect_frame(Duration shift, LocalTime due);

  /// Call it now and then, as it also starts the threads that the host refused before, and finds
  /// those that are stuck.
  [[nodiscard]] std::vector<OutputStatus> status() const;
  /// For the as-run record: every output, with what it has taken and dropped since the last call.
  std::vector<OutputDeliveries> take_deliveries();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep
