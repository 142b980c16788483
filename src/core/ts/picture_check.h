#pragma once

// Decides whether a picture is whole, which is what a frame needs to be played.
//
// A picture is whole if no video is missing between its start and the next picture's. The counter
// shows most losses, and vouches for a hole in the transport that is too small for it to wrap in.
// Where the stream breaks off or starts afresh no next start follows, so the picture must end as
// the others do, and must not have been joined to the tail of another. A multiple of 16 packets
// can be lost unseen, on raw UDP or before a gateway that sends SRT, so a break in the DTS together
// with a second sign counts too, as does a hole among datagrams that are evenly paced. No sign
// counts if the stream's recent pictures show it by habit. A whole picture's frame is harmed too if
// it has taken in packets that may be a lost picture's.

#include <limits>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "core/ts/aligner.h"
#include "core/ts/counter.h"
#include "core/ts/spacing.h"

namespace lockstep::ts {

class PictureCheck {
 public:
  /// On raw UDP, a picture that breaks off for so long is more likely cut than held up.
  static constexpr Duration kLongSilence = 400ms;

  enum class Harm : std::uint8_t { kNone, kLoss, kCutShort };
  enum class Place : std::uint8_t {
    /// The packet has no payload, or has come before.
    kNowhere,
    kInSequence,
    /// The last picture was whole, but the start of the next one is missing before this packet.
    kAfterLostStart,
  };

  /// `may_hide_loss`: the transport would not tell of one, so weaker signs count too.
  explicit PictureCheck(bool may_hide_loss) : may_hide_loss_(may_hide_loss) {}

  void expect_hidden_loss() { may_hide_loss_ = true; }

  /// The next packet is the first of its datagram. Only there can a transport have lost any.
  void note_datagram() {
    ++datagrams_;
    packets_in_datagram_ = 0;
  }
  /// Takes every packet's arrival, of any PID.
  void note_arrival(LocalTime arrived);
  /// Then takes it, if it is of the video's PID. `keyframe`: one starts in it, or may.
  Place add(const Packet& packet, bool keyframe);
  /// Or this, if it is of another.
  void add_other(const Packet& packet, bool is_of_program);
  /// Up to that many bytes are missing here, of any PID.
  void note_hole(size_t bytes) {
    hole_bytes_ += bytes;
    has_any_loss_ = has_loss_since_video_ = true;
  }
  /// Packets are missing somewhere in the open picture's time, more than its counter can show.
  void note_loss() { blame(Harm::kLoss); }
  /// What lay between the last packet and the next.
  void note_junk(const Aligner::Gap& gap);
  /// The stream starts afresh before the next picture.
  void note_seam();
  /// The picture's frame ends before the next picture has begun: by time, or as the input stopped.
  void note_early_end(bool stopped);
  /// The input is left where it stands, which may be anywhere, so the picture must show its end.
  void note_cut_off();
  /// The tail of another picture has been taken for the open one's, unless its length denies that.
  void note_splice();
  /// What follows is another video, with habits of its own. `has_ended`: the old one goes no
  /// further.
  void change_video(Pid pid, bool has_ended);

  [[nodiscard]] bool may_hide_loss() const { return may_hide_loss_; }
  [[nodiscard]] bool has_harm() const { return harm_ != Harm::kNone; }
  /// What has shown since the last call. A picture's start speaks of the picture before it.
  Harm take_harm();
  /// Whether a loss has shown since the last call, even one that harms no picture.
  bool take_any_loss() { return std::exchange(has_any_loss_, false); }
  [[nodiscard]] bool has_any_loss() const { return has_any_loss_; }
  /// Whether the open picture lost something, so that the rest of it is of no use.
  [[nodiscard]] bool is_broken() const { return open_.is_broken; }
  /// Whether more of the open picture is due, as far as can be told.
  [[nodiscard]] bool unfinished() const;
  /// Whether the DTS steps to the picture that starts there as it has to the others.
  [[nodiscard]] bool follows_as_usual(const Packet& start) const;

 private:
  struct Picture {
    bool is_begun = false;
    bool begins_inside_datagram = false;
    bool is_broken = false;
    bool ends_at_seam = false;
    /// Junk follows its last packet.
    bool ends_in_doubt = false;
    std::optional<Ticks> dts;
    /// Of its first packet. It stands in where this picture or the next has no DTS of its own.
    std::optional<Ticks> pcr;
    bool has_own_dts = false;
    /// To the next picture's.
    std::optional<Duration> step;
    size_t first_packet_hash = 0;
    /// If its header gave a length.
    std::optional<std::int64_t> bytes_due;
    bool ends_padded = false;
    bool padded_inside = false;
    /// The payload of its last packet.
    size_t last_payload = 0;
    /// More of it followed a packet, other than its first, that was padded like an end.
    bool seemed_to_end = false;
    /// The last other PID whose counter jumped in its frame.
    std::optional<Pid> jumped_pid;
    /// The longest between its first packet and its last.
    Duration silence{};
    LocalTime silence_ended{};
    Spacing spacing;
    /// More of it came after the longest space.
    bool spans_longest_space = false;
    /// From its first packet to its last.
    Duration length{};
    /// How many PATs came in its frame, and whether more of it came after one.
    int tables = 0;
    bool has_tables_inside = false;
    /// The last of them bore the count that was due.
    bool tables_count_on = false;

    [[nodiscard]] bool is_short() const { return bytes_due > std::int64_t{kPacketBytes}; }
  };

  struct Habits {
    size_t pictures = 0;
    size_t padded_ends = 0;
    bool pads_inside = false;
    bool falls_short = false;
    Duration shortest_step = kForever;
    Duration longest_step{};
    /// The longest of those that are common. A pause or a loss must not hide the next one.
    Duration usual_step{};
    Duration usual_silence{};
    size_t paced_pictures = 0;
    size_t starts_inside_datagrams = 0;
    int fewest_datagrams = std::numeric_limits<int>::max();
    int tables = 0;
    /// The most pictures in a row whose frames had no PAT.
    int longest_without_tables = 0;
    bool has_tables_inside = false;

    [[nodiscard]] bool pads_ends() const { return 2 * padded_ends >= pictures; }
    /// The sender writes each picture in a burst, but for what does not fill a datagram.
    [[nodiscard]] bool holds_tails() const {
      return 2 * starts_inside_datagrams > pictures && 2 * usual_silence > usual_step;
    }
  };

  /// The first picture that was heard, or the first since the stream last started afresh.
  struct Opening {
    /// Of its first packet, whose counter and PCR a sender may write anew.
    size_t payload_hash = 0;
    /// The end of another came before it.
    bool follows_tail = false;
  };

  /// What lies between two packets of the video.
  enum class Break : std::uint8_t { kNone, kJump, kHole };

  Break judge_step(Counter::Step step);
  Place cross(Break gap, bool counts_on, const Packet& packet, bool keyframe);
  void begin_picture(const Packet& packet);
  /// `counts_on`: the counter runs from the open picture into the one that starts in `start`.
  void cross_seam(const Packet& start, bool counts_on, bool keyframe);
  /// Whether it has seen enough pictures to know their habits.
  [[nodiscard]] bool is_settled() const;
  [[nodiscard]] bool hides_loss() const;
  /// Whether datagrams are missing from the picture, by the times at which the others came.
  [[nodiscard]] bool has_hole_in_time() const;
  /// Whether the pictures that the stamps skip would have had a PAT among them, and none is
  /// missing.
  [[nodiscard]] bool tables_deny_loss() const;
  [[nodiscard]] bool is_familiar(Duration step) const;
  [[nodiscard]] bool skips(std::optional<Duration> step) const;
  [[nodiscard]] bool goes_back(std::optional<Duration> step) const;
  [[nodiscard]] std::optional<Duration> step_to(const Packet& packet) const;
  [[nodiscard]] bool is_odd() const;
  /// Whether the last packet has padding, and this muxer puts none inside a picture.
  [[nodiscard]] bool is_padded_as_end() const;
  /// Whether a packet that came after the open picture's last may lie beyond the loss at hand.
  [[nodiscard]] bool may_end_beyond_loss() const;
  /// Whether the picture cannot be taken for whole, if the stream breaks off after it.
  [[nodiscard]] bool is_cut() const {
    return unfinished() || open_.ends_in_doubt || (is_settled() && runs_on());
  }
  [[nodiscard]] bool runs_on() const {
    return open_.padded_inside && !habits_.pads_inside && open_.bytes_due != 0;
  }
  /// Whether the picture's packets stopped for as long as the stamps skip after it.
  [[nodiscard]] bool stopped_for_skip() const;
  /// A sender that sends only full datagrams holds a picture's tail back until the next picture.
  [[nodiscard]] bool had_tail_held() const;
  [[nodiscard]] bool is_stray() const;
  void blame(Harm harm);
  void distrust_the_past();
  void learn();

  bool may_hide_loss_;
  /// A picture's first packet has been padded though more of it followed, so that shows no end.
  bool pads_starts_ = false;
  bool follows_padded_start_ = false;
  /// When a whole picture last seemed to end before it did.
  LocalTime padded_inside_at_ = kLongAgo;
  bool has_any_loss_ = false;
  /// No PAT has come since the last loss, and whether the stamps have skipped meanwhile.
  bool awaits_tables_ = false;
  bool has_unchecked_skip_ = false;
  bool has_loss_since_video_ = false;
  /// Of any PID since that loss, with the one at hand.
  size_t packets_since_loss_ = 0;
  Counter counter_;
  std::map<Pid, Counter> other_counters_;
  std::uint64_t datagrams_ = 0;
  /// Of the datagram at hand, with the packet at hand.
  size_t packets_in_datagram_ = 0;
  /// Which of them brought each other PID's last packet.
  std::map<Pid, std::uint64_t> last_datagrams_;
  /// Since the last packet of the video.
  size_t hole_bytes_ = 0;
  bool last_packet_was_video_ = false;
  /// Since the last packet of the video, a PAT has come with the count that a muxer begins with.
  bool has_first_tables_ = false;
  Harm harm_ = Harm::kNone;
  Picture open_;
  std::optional<Opening> opening_;
  /// Each picture walks them all, so they lie together.
  std::vector<Picture> recent_;
  Habits habits_;
  /// When the DTS last made a step of each size after a picture that was not odd.
  std::map<long, LocalTime> sound_steps_;
  /// Since any other sign of loss, and when the last was.
  int holes_in_time_ = 0;
  LocalTime hole_in_time_at_ = kLongAgo;
  LocalTime arrived_ = kNever;
  /// The longest since the last video packet.
  Duration silence_{};
  /// Before the datagram at hand.
  Duration last_space_{};
};

}  // namespace lockstep::ts
