#pragma once

// Finds the pictures in what one leg brings, and keeps that leg's ledger. In a stream without video
// the PES packets of the first track stand for pictures.

#include <deque>
#include <map>

#include "core/input/chunk.h"
#include "core/ledger/ledger.h"
#include "core/ts/aligner.h"
#include "core/ts/counter.h"
#include "core/ts/lead_in.h"
#include "core/ts/tables.h"

namespace lockstep::io {

/// A chunk of one leg, with the pictures that begin in it.
struct Datagram {
  struct Start {
    /// In the leg's ledger.
    Ledger::Number number = 0;
    /// Where its first packet begins in the leg's bytes, which may be in an earlier datagram.
    std::uint64_t position = 0;
  };

  Chunk chunk;
  /// When it was handed to us. Its arrival may have been long before, as after a freeze.
  LocalTime added{};
  /// Its place among the leg's datagrams, lost ones included, and that of its first byte.
  std::int64_t count = 0;
  std::uint64_t position = 0;
  std::vector<Start> starts;
  /// Of its bytes, where there are other legs to compare it with.
  size_t hash = 0;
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
  LegPictures() = default;
  LegPictures(const LegPictures&) = delete;
  LegPictures& operator=(const LegPictures&) = delete;

  /// Takes each of the leg's chunks, in order. Only a leg that `has_rivals` needs shown_loss.
  Datagram add(LocalTime now, Chunk chunk, bool has_rivals);

  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  /// Whether its present sender has brought a picture lately.
  [[nodiscard]] bool has_pictures(LocalTime now) const {
    return now < picture_at_ + Ledger::kMostLag;
  }
  [[nodiscard]] bool has_keyframes(LocalTime now) const {
    return now < keyframe_at_ + Ledger::kMostLag;
  }
  /// Between its last two pictures that had no loss between them.
  [[nodiscard]] Duration period() const { return period_; }
  /// Whether each picture has lately shown a DTS, by which lost ones can be counted.
  [[nodiscard]] bool is_stamped() const { return picture_at_ > unstamped_at_ + Ledger::kMostLag; }
  [[nodiscard]] bool has_several_programs() const;
  /// Whether the video's counter ran on into its newest picture.
  [[nodiscard]] bool counts_on() const { return counts_on_; }

 private:
  void take_packets(ByteView packets);
  void choose_pid(const ts::Packet& packet);
  void follow_counter(const ts::Packet& packet, std::uint64_t position);
  void take_packet(const ts::Packet& packet, std::uint64_t position);
  void begin_picture(const ts::Packet& packet, std::uint64_t position);

  Ledger ledger_;
  ts::Aligner aligner_{[this](ByteView packets) { take_packets(packets); }, [](ByteView) {}};
  ts::Tables tables_;
  /// Until a new sender's first picture.
  std::optional<ts::LeadIn> lead_in_;
  bool is_under_way_ = false;
  ts::Pid pid_ = ts::kNullPid;
  ts::Pid pcr_pid_ = ts::kNullPid;
  /// Nothing for sound.
  std::optional<ts::VideoCodec> codec_;
  bool is_listed_ = false;
  /// The datagram at hand.
  Datagram* datagram_ = nullptr;
  std::int64_t count_ = 0;
  std::uint64_t position_ = 0;

  std::optional<Ledger::Picture> open_;
  std::uint64_t open_position_ = 0;
  PictureHasher hasher_;
  bool follows_counters_ = false;
  /// With the position of each one's last packet.
  std::map<ts::Pid, std::pair<ts::Counter, std::uint64_t>> counters_;
  std::optional<unsigned> counter_;
  bool counts_on_ = false;
  bool is_broken_ = false;
  /// Since the open picture began.
  Ledger::Link link_ = Ledger::Link::kNewSender;
  std::optional<ts::Ticks> pcr_;
  LocalTime arrived_ = kLongAgo;
  LocalTime sender_since_ = kNever;
  LocalTime picture_at_ = kLongAgo;
  LocalTime keyframe_at_ = kLongAgo;
  LocalTime unstamped_at_ = kLongAgo;
  Duration period_{};
};

}  // namespace lockstep::io
