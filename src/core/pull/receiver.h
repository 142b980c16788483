#pragma once

// Takes in the feed's packets from all suppliers: into the streams, and into the figures for each
// path and each line.

#include "core/pull/line_capacity.h"
#include "core/pull/plan.h"

namespace lockstep {

class Receiver {
 public:
  Receiver(TreeContext& context, Suppliers& suppliers);

  /// Data or parity.
  void handle_packet(LocalTime now, LocalTime arrived, Supplier& from, ByteView message);
  void frame_rejected(LocalTime now, NodeId supplier);
  void frame_spoiled(LocalTime now);

  /// Called about every 10 ms.
  void measure_lines(LocalTime now);
  void describe_lines(Situation& situation) const;
  [[nodiscard]] std::optional<double> found_bps(LineIndex line) const {
    return lines_.at(line).capacity.limit(wire_bps(context_.feed.beacon()));
  }

 private:
  struct Line {
    LineCapacity capacity;
    LocalTime step_began = kLongAgo;
  };

  [[nodiscard]] bool is_asking_a_backup(LocalTime now) const;
  /// By the probes that other servers have answered over the same line since then.
  [[nodiscard]] LineCapacity::Blame blame_for_queue(Path path, LocalTime since) const;
  void take_step(LocalTime now, LineIndex index);

  TreeContext& context_;
  Suppliers& suppliers_;
  std::vector<Line> lines_;
  /// After a forgery with several suspects, the suppliers take turns, so that the frame either
  /// verifies or has just one: the main supplier while there is time, and then the backups.
  LocalTime in_doubt_until_ = kLongAgo;
};

}  // namespace lockstep
