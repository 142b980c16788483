#pragma once

// What one feed passes to the next process in an upgrade. It goes from one release to the next, so
// it can only grow.

#include "core/feed/bookmark.h"
#include "core/feed/stream.h"
#include "core/input/input_handover.h"
#include "core/lease/voter.h"

namespace lockstep {

struct FeedHandover {
  std::string feed;
  /// Where an edge is to begin.
  std::optional<Bookmark> bookmark;
  /// A leading source's epoch and its newest symbols. Nobody else may have those yet, and they show
  /// the next process where its input goes on.
  std::optional<SignedEpoch> epoch;
  Seq first_seq = 0;
  std::vector<Bytes> symbols;
  io::InputHandover input;
  /// If the next process is to lead at once.
  std::optional<LocalTime> led_until;
  std::optional<Promises> promises;
  /// If it is to lead at once: when the last program's lease ends.
  std::optional<LocalTime> lease_until;

  static auto fields(auto& self) {
    return std::tie(self.feed, self.bookmark, self.epoch, self.first_seq, self.symbols, self.input,
                    self.led_until, self.promises, self.lease_until);
  }
};

}  // namespace lockstep
