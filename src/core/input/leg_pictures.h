#pragma once

// Finds the pictures in what one leg brings, and keeps their history. In a stream without video
// the PES packets of the first track stand for pictures.

#include <deque>
#include <map>

#include "core/input/chunk.h"
#include "core/input/picture_history.h"
#include "core/ledger/picture_id.h"
#include "core/ts/aligner.h"
#include "core/ts/counter.h"
#include "core/ts/lead_in.h"
#include "core/ts/tables.h"

namespace lockstep::io {

/// A chunk of one leg, with the pictures that begin in it.
struct Datagram {
  Chunk chunk;
  /// When it was handed to us. Its arrival may have been long before, as after a freeze.
  LocalTime added{};
  /// Its place among the leg's datagrams, lost ones included, and that of its first byte.
  std::int64_t count = 0;
  std::uint64_t position = 0;
  /// The numbers of those pictures. The first packet of one may begin in an earlier datagram.
  std::vector<std::uint64_t> starts;
  /// One of them has a stamp or is unlike those before it, so no datagram nearby is equal to this.
  bool is_landmark = false;
  /// Of its bytes, where there are other legs to compare it with.
  size_t hash = 0;
  /// Of the first packet of the last of those pictures, if it is a landmark.
  size_t start_hash = 0;
  /// Nothing has shown that its sender's muxer began before that sender was heard.
  bool is_from_start = false;
  /// It holds only null packets, which are the same anywhere in any stream.
  bool is_padding = true;
  /// The stream shows a loss just before it, which its transport has not counted.
  bool has_slipped = false;
  /// Only the stamps show that loss, so it may lie anywhere since the last picture began.
  bool may_have_slipped_earlier = false;
  /// A loss by counters that have earned belief, as InputSink::handle_loss() takes it.
  size_t shown_loss = 0;
  /// The position in the leg's bytes that it lies after.
  std::uint64_t loss_after = 0;

  [[nodiscard]] bool counts_on() const { return chunk.join == Join::kFollows && !has_slipped; }
};

class LegPictures {
 public:
  /// `leg` is a number that no other leg of the input has had.
  explicit LegPictures(std::uint64_t leg) : sender_(leg << 32U) {}
  LegPictures(const LegPictures&) = delete;
  LegPictures& operator=(const LegPictures&) = delete;

  /// Takes each of the leg's chunks, in order. Only a leg that `has_rivals` needs shown_loss.
  Datagram add(LocalTime now, Chunk chunk, bool has_rivals);

  [[nodiscard]] const PictureHistory& history() const { return history_; }
  /// Null if it is not held.
  [[nodiscard]] const LegPicture* find(std::uint64_t number) const;
  /// Whether its present sender has brought a picture lately.
  [[nodiscard]] bool has_pictures(LocalTime now) const { return now < picture_at_ + kMostLegLag; }
  /// Whether a keyframe is worth waiting for. A scrambled stream may show none.
  [[nodiscard]] bool shows_keyframes(LocalTime now) const {
    return now < keyframe_at_ + kMostLegLag;
  }
  /// When a muxer was last seen to begin.
  [[nodiscard]] LocalTime opened_at() const { return opened_at_; }
  /// Between its last two pictures that had no loss between them.
  [[nodiscard]] Duration period() const { return period_; }
  /// Nothing for sound.
  [[nodiscard]] std::optional<ts::VideoCodec> codec() const { return codec_; }
  [[nodiscard]] bool has_several_programs() const;
  /// Until its tables come, any program's video may pass for the one that frames are cut by.
  [[nodiscard]] bool has_tables() const { return has_tables_; }
  [[nodiscard]] LocalTime sender_since() const { return sender_since_; }
  [[nodiscard]] ts::Pid pid() const { return pid_; }

 private:
  void take_packets(ByteView packets);
  void choose_pid(const ts::Packet& packet);
  void follow_counter(const ts::Packet& packet, std::uint64_t position);
  void take_packet(const ts::Packet& packet, std::uint64_t position);
  void begin_picture(const ts::Packet& packet, std::uint64_t position, bool counts_on);
  void note_landmark(const LegPicture& picture);
  void note_round(LegPicture& picture);
  void note_step(const LegPicture& before, const LegPicture& picture);

  PictureHistory history_;
  std::uint64_t sender_;
  /// The sender's first picture, or the last that it stepped back to.
  PictureName round_;
  ts::Aligner aligner_{[this](ByteView packets) { take_packets(packets); }, [](ByteView) {}};
  ts::Tables tables_;
  /// Until a new sender's first picture.
  std::optional<ts::LeadIn> lead_in_;
  bool is_under_way_ = false;
  /// Takes a sender's first packets, also beyond its first picture.
  ts::LeadIn start_{false};
  ts::Pid pid_ = ts::kNullPid;
  ts::Pid pcr_pid_ = ts::kNullPid;
  std::optional<ts::VideoCodec> codec_;
  bool has_tables_ = false;
  bool is_listed_ = false;
  /// The datagram at hand.
  Datagram* datagram_ = nullptr;
  std::int64_t count_ = 0;
  std::uint64_t position_ = 0;

  /// The open picture's, which its hashes leave out.
  ts::Ticks open_dts_ = 0;
  PictureHasher hasher_;
  bool follows_counters_ = false;
  /// With the position of each one's last packet.
  std::map<ts::Pid, std::pair<ts::Counter, std::uint64_t>> counters_;
  std::optional<unsigned> counter_;
  /// Since the open picture began: whether anything was lost, and where a new sender began.
  bool has_lost_ = false;
  std::optional<std::int64_t> opening_ = 0;
  std::optional<ts::Ticks> pcr_;
  LocalTime arrived_ = kLongAgo;
  LocalTime sender_since_ = kNever;
  LocalTime picture_at_ = kLongAgo;
  /// Or when the leg's first picture came.
  LocalTime keyframe_at_ = kLongAgo;
  LocalTime opened_at_ = kLongAgo;
  LocalTime in_doubt_until_ = kLongAgo;
  /// Between the stamps of the last two pictures.
  std::optional<Duration> step_;
  Duration period_{};
};

}  // namespace lockstep::io
