#pragma once

// Stand-ins for more edges than one machine can run as processes. They come all at once, after the
// real edges, which are therefore among those that a full relay must keep.

#include <deque>
#include <thread>

#include "bench/cost/stand_in.h"

namespace lockstep::lab {

/// Every stand-in is judged on the same frames: those that were due in measured time.
struct CrowdReport {
  /// They missed no frame.
  size_t whole = 0;
  /// They missed frames, but only when the benchmark itself had held them up.
  size_t in_doubt = 0;
  /// The rest, which the relay failed.
  size_t failed = 0;
  /// How many the benchmark held up at all, whatever came of it.
  size_t held_up = 0;
  std::uint64_t most_missed = 0;
  /// What the mean whole one was sent, over the feed's rate.
  double wire = 0;
};

class Crowd {
 public:
  Crowd(const World& world, const TrueClock& clock, Segmenter segmenter, size_t size,
        StandIn::Plan plan);

  CrowdReport finish();

 private:
  /// One thread's.
  struct Group {
    Group(size_t number, Segmenter segmenter) : card(number, segmenter) {}

    Card card;
    StandIn::Post post;
    std::deque<StandIn> members;
    /// When the thread was late in reading the card or in sending.
    std::vector<std::pair<LocalTime, LocalTime>> hold_ups;

    void run(const std::stop_token& stop);
    void note_delay(LocalTime due, LocalTime done);
    [[nodiscard]] bool was_held_up(LocalTime from, LocalTime until) const;
  };

  /// When each frame of measured time was due, by its number.
  [[nodiscard]] std::map<FrameNumber, LocalTime> frames_due() const;

  const World& world_;
  TrueClock clock_;
  StandIn::Plan plan_;
  std::deque<Group> groups_;
  std::vector<std::jthread> threads_;
};

}  // namespace lockstep::lab
