#pragma once

// Decides whether a frame of a stream without pictures is whole. It is not if sound follows a hole
// in it. One that ends in a hole is whole only if its sound had come to the end of a PES packet.

#include <cstdint>
#include <map>
#include <optional>

#include "core/ts/counter.h"

namespace lockstep::ts {

class SoundCheck {
 public:
  /// Up to that many bytes are missing here, of any PID.
  void note_hole(size_t bytes) {
    hole_bytes_ += bytes;
    hole_since_sound_ += bytes;
  }
  /// Takes each packet before the frame that it may end, since a jump speaks of what came earlier.
  void note_counter(const Packet& packet);
  /// Then takes it as part of a frame. `is_cut`: one starts with it.
  void add(const Packet& packet, bool is_cut);
  /// The open frame ends in a silence, in which a loss may hide.
  void note_pause() { has_paused_ = true; }
  /// Its end is that of a later frame.
  void note_splice() { is_spliced_ = true; }
  /// The open frame ends where no PES packet begins, so the rest of its sound may be in the next.
  void note_cut_in_sound();
  void begin_frame();
  /// Whether each frame has been one PES packet, and the open one's has not shown its end.
  [[nodiscard]] bool is_unfinished() const;
  /// If the open frame ends here.
  [[nodiscard]] bool is_harmed() const;

 private:
  struct Track {
    Counter counter;
    /// Of its open PES packet, if the header gave a length.
    std::optional<std::int64_t> bytes_due;
    bool ends_padded = false;
    bool is_in_frame = false;
    bool opens_frame = false;
    bool is_duplicate = false;
    /// How many frames in a row have opened with a PES packet of its own, and held all of it.
    int whole_lumps = 0;
    /// How many more of its recent frames have than have not.
    int lumps_ahead = 0;

    [[nodiscard]] bool is_open() const { return bytes_due ? *bytes_due != 0 : !ends_padded; }
  };

  std::map<Pid, Track> tracks_;
  /// Since the frame began.
  size_t hole_bytes_ = 0;
  /// A frame that time alone begins is the rest of a lost one, if it begins in a hole.
  size_t hole_since_sound_ = 0;
  /// A packet has come that is in no frame yet, so the input has not stopped.
  bool goes_on_ = false;
  bool has_packets_ = false;
  bool is_spliced_ = false;
  bool has_paused_ = false;
  bool was_cut_ = false;
};

}  // namespace lockstep::ts
