#pragma once

// Takes in the feed's packets from all suppliers: into the streams, and into the figures for each
// path and for the host's lines.

#include "core/pull/line_note.h"
#include "core/pull/plan.h"

namespace lockstep {

class Receiver {
 public:
  Receiver(TreeContext& context, Suppliers& suppliers) : context_(context), suppliers_(suppliers) {}

  /// Data or parity.
  LineNote handle_packet(LocalTime now, LocalTime arrived, Supplier& from, ByteView message);
  void frame_rejected(LocalTime now, NodeId supplier);
  void frame_spoiled(LocalTime now);

  /// Called about every 10 ms.
  void measure_paths(LocalTime now);
  /// `is_catching_up`: the node has to make up for a supplier that has failed.
  void describe_lines(Situation& situation, bool is_catching_up) const;
  [[nodiscard]] double largest_frame_bytes(LocalTime now) const {
    return static_cast<double>(largest_frame_bytes_.get(now).value_or(0));
  }

 private:
  [[nodiscard]] bool is_asking_a_backup(LocalTime now) const;
  /// `body` is a symbol, or what follows the head of a parity message.
  void store(LocalTime now, Supplier& from, Stream& stream, FeedMessage type, Low24 low_seq,
             ByteView body);

  TreeContext& context_;
  Suppliers& suppliers_;
  LocalTime step_began_ = kLongAgo;
  RecentMost<size_t> largest_frame_bytes_{20s};
  /// After a forgery with several suspects, the suppliers take turns, so that the frame either
  /// verifies or has just one: the main supplier while there is time, and then the backups.
  LocalTime in_doubt_until_ = kLongAgo;
};

}  // namespace lockstep
