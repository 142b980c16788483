#pragma once

#include <deque>
#include <map>
#include <optional>

#include "core/ts/packet.h"

namespace lockstep::ts {

/// Looks for loss in the video that its counter cannot show, which is any multiple of 16 packets.
/// No sign of it counts unless the stream's recent pictures were free of that sign.
class PictureCheck {
 public:
  /// What the start of a picture shows of the one before it.
  struct Findings {
    /// It has fewer bytes than its header said.
    bool is_short = false;
    /// The DTS leaves room for a picture between the two. So it does if the encoder dropped one.
    bool skips = false;
    /// It ends without stuffing, as one picture in 184 does by chance, or has stuffing in the
    /// middle, or stopped for as long as the DTS skips.
    bool is_odd = false;
    /// It is odd and the DTS is out of step, or it is a stray from earlier in the stream.
    bool suggests_loss = false;
  };

  /// Takes every packet's arrival, of any PID.
  void note_arrival(LocalTime arrived);
  /// Then takes it, if it has video.
  Findings add(const Packet& packet);
  /// The open picture is known to be no example of the stream's habits.
  void set_aside() { open_.is_example = false; }
  /// The path loses packets, so the skips that passed for the encoder's may have been losses.
  void forget_skips() { sound_steps_.clear(); }
  /// The open picture is not to be judged, as the stream starts afresh after it.
  void restart();

  /// Whether more of the open picture is due, as far as can be told.
  [[nodiscard]] bool unfinished() const;

 private:
  struct Picture {
    bool is_begun = false;
    bool is_example = true;
    std::optional<Ticks> dts;
    /// To the next picture's.
    std::optional<Duration> step;
    size_t first_packet_hash = 0;
    /// If its header gave a length.
    std::optional<std::int64_t> bytes_due;
    bool ends_padded = false;
    bool padded_inside = false;
    /// The longest between its first packet and its last.
    Duration silence{};
    LocalTime silence_ended{};

    [[nodiscard]] bool is_short() const { return bytes_due > std::int64_t{kPacketBytes}; }
  };

  struct Habits {
    size_t pictures = 0;
    size_t padded_ends = 0;
    bool pads_inside = false;
    bool falls_short = false;
    Duration longest_silence{};
    Duration shortest_step = kForever;
    Duration longest_step{};

    [[nodiscard]] bool pads_ends() const { return 2 * padded_ends > pictures; }
  };

  Findings begin_picture(const Packet& packet);
  [[nodiscard]] Findings judge() const;
  [[nodiscard]] bool stopped_for(Duration skipped) const;
  [[nodiscard]] bool is_stray() const;
  [[nodiscard]] bool skip_is_familiar() const;
  void learn(const Findings& findings);

  Picture open_;
  std::deque<Picture> recent_;
  Habits habits_;
  /// When the DTS last made a step of each size after a picture that was not odd.
  std::map<long, LocalTime> sound_steps_;
  LocalTime arrived_ = kNever;
  /// The longest since the last video packet.
  Duration silence_{};
};

}  // namespace lockstep::ts
