#include "core/ts/framer.h"

#include <algorithm>
#include <array>
#include <utility>

#include "core/base/invariant.h"
#include "core/ts/aligner.h"
#include "core/ts/arrivals.h"
#include "core/ts/cutter.h"
#include "core/ts/flush_habit.h"
#include "core/ts/input_monitor.h"
#include "core/ts/keyframe_finder.h"
#include "core/ts/lead_in.h"
#include "core/ts/picture_stamp.h"
#include "core/ts/seam_wait.h"
#include "core/ts/sound_check.h"
#include "core/ts/sound_count.h"
#include "core/ts/stamp_leap.h"
#include "core/ts/undated_frames.h"

namespace lockstep {
namespace {

/// A frame's end shows only when the next begins, so silence has to end the last one.
constexpr Duration kIdle = 250ms;
/// For audio, which muxers send in lumps.
constexpr Duration kLongIdle = 400ms;
/// For what follows a whole picture, which must still be in time if nothing does.
constexpr Duration kLongestForTail = 700ms;
/// A stream without pictures has opened by then.
constexpr Duration kLongestLeadIn = 1s;
constexpr Duration kLongestWithoutTables = 5s;
/// The standard asks for a picture's stamp this often.
constexpr Duration kLongestWithoutStamp = 700ms;
/// A sender that has paused inside a frame is expected to do so again for so long.
constexpr Duration kPauseMemory = 10min;
/// In pictures. Two may be the fields of one.
constexpr int kLeastLump = 3;
constexpr Duration kLumpMemory = 1s;
/// After a freeze of this process, the rest of the open frame may be waiting to be read.
constexpr Duration kOverslept = 20ms;
constexpr Duration kGrace = 50ms;
/// A transport that has counted so much as lost has not just numbered one datagram afresh.
constexpr size_t kLeastCountedLoss = 4096;
/// In pictures. A longer clip's next round passes for a restart of the encoder.
constexpr size_t kLongestLoop = 16'384;
constexpr double kBurstBytes = 4.0 * kMaxFrameBytes;

constexpr std::string_view kLost = "packets were lost or corrupted on the way from the encoder";
constexpr std::string_view kJoinedLate = "the source joined the stream in mid-frame";
constexpr std::string_view kBrokeOff = "the input stopped in mid-frame";
constexpr std::string_view kLateRest = "the end of a frame came too late to leave with its picture";
constexpr std::string_view kInBacklog =
    "the input runs ahead of its time stamps, as a backlog does, so its frames' times are unknown";
constexpr std::string_view kTooLarge = "a frame is above the limit of 8 MiB";
constexpr std::string_view kTooFast = "the input is above the limit of 200 Mbps";
static_assert(kMaxFrameBytes == size_t{8} << 20U && kMaxFeedBps == 200e6, "see the messages");

constexpr std::string_view kNoTables =
    "the encoder sends no PAT and PMT, so viewers and most decoders cannot start; set it to repeat "
    "its tables";
constexpr std::string_view kNoHeaders =
    "the encoder sends keyframes without an SPS and PPS, so a viewer or decoder that joins cannot "
    "start; set it to repeat its headers";

constexpr std::array<std::uint8_t, ts::kPacketBytes> kNullPacket{ts::kSyncByte, 0x1f, 0xff, 0x10};

enum class Ending : std::uint8_t { kNextPicture, kTime, kSilence };

struct Picture {
  LocalTime arrived;
  std::optional<ts::Ticks> dts;
  std::optional<ts::Ticks> pcr;
};

struct OpenFrame {
  LocalTime arrived{};
  /// From its capture, if it was the encoder's next frame that ended it. A hold-up does not count.
  Duration whole_after{};
  /// The longest between two of its packets, and when that ended.
  Duration silence{};
  LocalTime silence_ended{};
  size_t bytes = 0;
  bool discontinuity = false;
  bool follows_hole = false;
  bool opens_after_loss = false;
  bool has_video = false;
  /// It has scrambled packets, and no tables have said which are video, so no check follows them.
  bool is_unchecked = false;
  /// It goes on from a picture's frame, which could not wait for it.
  bool is_rest = false;
  /// It was a silence that ended the frame before it.
  bool follows_silence = false;
  /// It begins after a silence, and in the middle of a piece of sound or another program's picture.
  bool lacks_head = false;
  /// It has outlasted its time for the rest of a piece of sound.
  bool awaits_sound = false;
  /// The last piece of sound that began in it, and how much of its stated length has yet to come.
  ts::Pid sound_pid = ts::kNullPid;
  std::int64_t sound_due = 0;
  /// The other programs' PIDs whose last packet has shown no end.
  std::vector<ts::Pid> unfinished;
  /// When the input came back from a stall that began while it lacked its tail.
  LocalTime resumed_at = kLongAgo;
  /// Why its bytes go no further, if they do not.
  std::string_view refused_for;
  std::string_view damage;
  /// Only a frame that starts with a picture has one.
  std::optional<ts::KeyframeFinder> finder;

  void note_silence(LocalTime from, LocalTime to) {
    if (bytes == 0 || to - from <= silence) return;
    silence = to - from;
    silence_ended = to;
  }
};

}  // namespace

class Framer::State {
 public:
  State(FrameSink& sink, EventSink& events) : sink_(clock_, sink), monitor_(events) {}

  void handle_bytes(LocalTime now, LocalTime arrived, ByteView bytes, Duration doubt) {
    if (bytes.empty()) return;
    now_ = now;
    if (!wait_ && may_follow_unseen_loss(arrived, bytes)) wait_.emplace(now, slack_, counters_);
    if (!wait_) return take_bytes(arrived, bytes, doubt);
    wait_->add(arrived, bytes, doubt);
    if (now >= wait_->ends_at()) end_wait();
  }

  void handle_loss(LocalTime now, size_t most_bytes) {
    now_ = now;
    end_wait();
    has_same_stream_ |= most_bytes >= kLeastCountedLoss && most_bytes < kUnknownLoss;
    // The packets on both sides of the hole may be cut too.
    if (aligner_.held_bytes() > 0) {
      most_bytes += 2 * ts::kPacketBytes;
      aligner_.reset();
    }
    cutter_.pictures().note_hole(most_bytes);
    doubt_multiplex();
    sound_.note_hole(most_bytes);
    if (cutter_.lacks_video()) sound_check_.note_hole(most_bytes);
  }

  void handle_restart(LocalTime now, InputSender sender) {
    now_ = now;
    end_wait();
    if (sender.spoils_picture) cutter_.pictures().note_splice();
    if (sender.under_way) {
      cutter_.pictures().note_cut_off();
      sound_check_.note_hole(kUnknownLoss);
    }
    end_frame(Ending::kSilence);
    aligner_.reset();
    sound_check_ = {};
    flushes_ = {};
    if (cutter_.has_tables()) former_codec_ = cutter_.codec().value_or(ts::VideoCodec::kOther);
    // A slate says nothing of which program the match is cut by.
    if (sender.is_slate && !before_slate_) before_slate_ = cutter_;
    const bool is_back = !sender.is_slate && before_slate_ && before_slate_->has_other_programs();
    cutter_ = ts::Cutter(sender, is_back ? *before_slate_ : cutter_);
    if (!sender.is_slate) before_slate_.reset();
    lead_in_.emplace(sender.under_way);
    led_in_for_ = {};
    has_joined_late_ = sender.under_way && !started_;
    counters_broke_ = false;
    skipped_frames_ += sender.skipped_frames;
    has_same_stream_ = false;
    has_hole_ |= sender.is_cut && started_;
    if (sender.is_cut) last_picture_.reset();
    slack_ = sender.slack;
    sink_.note_slate(sender.is_slate);
    first_arrival_ = kNever;
    may_have_backlog_ = !sender.is_slate && !sender.is_pipe;
    is_connected_ = sender.is_connected;
    may_run_on_ = may_have_backlog_ && sender.under_way && !sender.is_cut;
    if (!started_) clock_.restart(may_have_backlog_);
    seam_ = started_;
    doubt_multiplex();
    sound_.note_hole(kUnknownLoss);
  }

  void handle_legs(std::vector<LegStatus> legs) {
    sink_.note_slate(std::ranges::any_of(legs, &LegStatus::plays_slate));
    monitor_.note_legs(std::move(legs));
  }

  void expect_hidden_loss() { cutter_.pictures().expect_hidden_loss(); }
  // Only a silence on the slower leg shows that the encoder has paused.
  void expect_more(LocalTime by) {
    const LocalTime in_time = arrivals_.newest().arrived + longest_for_tail();
    idle_at_ = std::max({idle_at_, by + kGrace, std::min(by + kIdle, in_time)});
  }
  void forget_arrivals() { clock_.forget_arrivals(); }
  void set_slack(Duration slack) { clock_.set_slack(slack); }
  [[nodiscard]] const ts::PacketCounters& counters() const { return counters_; }

  void advance(LocalTime now) {
    now_ = now;
    if (wait_ && now >= wait_->ends_at()) end_wait();
    if (frame_ && now >= idle_at_ + kOverslept && !graced_) {
      idle_at_ = now + kGrace;
      graced_ = true;
    }
    if (frame_ && now >= idle_at_) end_frame(Ending::kSilence);
    clock_.advance(now);
    sink_.advance(now);
    monitor_.note_skipped(sink_.take_unknown(), kInBacklog);
    monitor_.advance(now);
  }

  [[nodiscard]] LocalTime next_wake() const {
    return std::min({frame_ ? idle_at_ : kNever, wait_ ? wait_->ends_at() : kNever,
                     clock_.next_wake(), monitor_.next_wake()});
  }

  [[nodiscard]] InputStatus status(LocalTime now) const { return monitor_.status(now); }

 private:
  void take_bytes(LocalTime arrived, ByteView bytes, Duration doubt) {
    const LocalTime before = arrivals_.newest().arrived;
    arrivals_.add(std::min(arrived, now_), doubt, bytes.size());
    const double earned = to_seconds(arrivals_.newest().arrived - before) * kMaxFeedBps / 8;
    allowance_ = std::clamp(allowance_ + earned - static_cast<double>(bytes.size()),
                            -double{kMaxFrameBytes}, kBurstBytes);
    aligner_.add(bytes);
    ENSURE_IN_TESTS(unsent_.empty(), "the sink has had every packet before its bytes are gone");
    flushes_.note_datagram(arrivals_.newest().arrived, bytes.size());
    arrivals_.forget_all_but(aligner_.held_bytes());
    idle_at_ = now_ + patience();
    graced_ = false;
    monitor_.advance(now_);
  }

  /// Whether a new sender's first picture starts in those bytes after a skip, and no counter has
  /// shown yet whether that is a loss.
  [[nodiscard]] bool may_follow_unseen_loss(LocalTime arrived, ByteView bytes) const {
    if (!lead_in_ || counters_broke_ || has_same_stream_ || aligner_.held_bytes() > 0 ||
        !ts::is_whole_packets(bytes))
      return false;
    bool skips = false;
    ts::for_each_packet(bytes, [&](const ts::Packet& packet) {
      const std::optional<ts::Ticks> pcr = packet.starts_unit() ? packet.pcr() : std::nullopt;
      const Duration step =
          step_to({.dts = ts::picture_stamp(packet.bytes()), .pcr = pcr}).value_or(0s);
      skips |= step > span_ * 3 / 2 && fills_silence(arrived, step);
    });
    return skips;
  }

  void end_wait() {
    const std::optional<ts::SeamWait> wait = std::exchange(wait_, std::nullopt);
    if (!wait) return;
    counters_broke_ |= wait->shows_loss();
    for (const auto& [arrived, bytes, doubt] : wait->held()) take_bytes(arrived, bytes, doubt);
  }

  /// The loss may lie in the open frame or at the start of the next.
  void doubt_multiplex() { frames_in_doubt_ = 2; }

  /// Whether the frame holds other programs, and all that the multiplexer sent. What its picture
  /// lacks was then lost before that, and skipping the frame would only spoil the others' too.
  [[nodiscard]] bool is_multiplex_whole() {
    return cutter_.has_other_programs() && frames_in_doubt_ == 0 &&
           !cutter_.pictures().may_hide_loss();
  }

  [[nodiscard]] bool lists_video() const { return cutter_.has_tables() && !cutter_.lacks_video(); }

  [[nodiscard]] bool lacks_sound() const {
    return cutter_.lacks_video() && sound_check_.is_unfinished();
  }

  /// A sender that has sent a lump of pictures is ahead of their time, and pauses wherever it is.
  [[nodiscard]] bool may_pause() const {
    return now_ < lumped_at_ + kLumpMemory || now_ < paused_in_frame_at_ + kPauseMemory;
  }

  /// Between slides, a sender of full datagrams holds the end of the sound back by habit.
  [[nodiscard]] bool is_inside_sound() const {
    return frame_ && frame_->has_video && frame_->sound_due > 0 && picture_span_ < kIdle;
  }

  /// By a stated length, or by the sender's habits.
  [[nodiscard]] bool expects_rest() const {
    return is_inside_sound() || flushes_.expects_more() || may_pause();
  }

  [[nodiscard]] bool lacks_tail() const {
    return frame_ && frame_->has_video && (expects_rest() || !frame_->unfinished.empty());
  }

  /// Other programs that run on are nearly always inside a picture, so only a stall is waited out.
  [[nodiscard]] bool ends_stall_before_tail(LocalTime arrived) const {
    return lacks_tail() && arrived - last_arrival_ > kIdle;
  }

  [[nodiscard]] bool has_lasted_too_long(LocalTime now) {
    // What was held up together with the tail is of this frame too.
    const bool is_awaited = (frame_->has_video && expects_rest()) || ends_stall_before_tail(now) ||
                            now - kGrace < frame_->resumed_at;
    if (is_awaited && now - frame_->arrived < kLongestForTail) return false;
    if (now - frame_->arrived <= cutter_.longest_frame(now)) return false;
    frame_->awaits_sound |= lacks_sound();
    return !frame_->awaits_sound || now - frame_->arrived > cutter_.longest_picture();
  }

  [[nodiscard]] Duration longest_for_tail() const {
    return std::clamp(slack_, kIdle, kLongestForTail);
  }

  [[nodiscard]] Duration patience() {
    if (cutter_.pictures().unfinished() || lacks_sound() || aligner_.held_bytes() > 0)
      return cutter_.longest_picture();
    if (lacks_tail()) return longest_for_tail();
    return cutter_.lacks_video() ? kLongIdle : kIdle;
  }

  void take_packets(ByteView packets) {
    cutter_.pictures().note_junk(aligner_.gap());
    if (aligner_.gap().bytes > 0) doubt_multiplex();
    monitor_.note_packets(now_, packets.size());
    std::uint64_t end = arrivals_.newest().end - aligner_.bytes_from_run();
    ts::for_each_packet(packets, [&](const ts::Packet& packet) {
      end += ts::kPacketBytes;
      const ts::Arrivals::Piece& piece = arrivals_.reaching(end);
      ENSURE_IN_TESTS(end <= piece.end && piece.arrived >= last_arrival_,
                      "each packet has its arrival, and none is before the last");
      if (std::exchange(piece_end_, piece.end) != piece.end) cutter_.pictures().note_datagram();
      first_arrival_ = std::min(first_arrival_, piece.arrived);
      take_packet(packet, piece, (piece.end - end) / aligner_.stride());
      last_arrival_ = piece.arrived;
    });
    pass_on();
  }

  /// The tables that open a run open a frame too, at their own arrival. A muxer counts them from 0,
  /// which after one run in 16 follows from the last, so it then takes a longer pause.
  [[nodiscard]] bool may_begin_run(const ts::Packet& packet, LocalTime arrived) const {
    if (packet.pid() != ts::kPatPid) return false;
    const bool counts_on = counters_.is_followed_by(packet);
    // A sender that is expected to finish its frame has not ended its run.
    if (counts_on && frame_ && frame_->has_video && expects_rest()) return false;
    const Duration long_pause = cutter_.lacks_video() ? std::max(kIdle, 2 * span_) : kIdle;
    if (packet.counter() == 0) return arrived > last_arrival_ + (counts_on ? long_pause : kGrace);
    return cutter_.lacks_video() && !counts_on && arrived > last_arrival_ + kIdle;
  }

  /// A restarted encoder's stamps may lie just ahead of its last ones, and would pass for a loss.
  /// Its tables and its video or sound both count from 0, which a loss leaves only one time in 256.
  void follow_new_run(const ts::Packet& packet) {
    if (!follows_first_tables_) return;
    const bool is_sound = cutter_.lacks_video() && packet.pcr();
    if (!is_sound && (packet.pid() != cutter_.video_pid() || !packet.has_payload())) return;
    follows_first_tables_ = false;
    const bool skips = is_sound ? step_to({.pcr = packet.pcr()}) > 2 * stamp_period()
                                : !cutter_.pictures().follows_as_usual(packet);
    if (skips && packet.starts_unit() && packet.counter() == 0) cutter_.announce_jump();
  }

  /// Zero if it is not known.
  [[nodiscard]] Duration stamp_period() const { return std::ranges::max(stamp_steps_); }

  /// Takes each packet, before the frame that it may begin.
  void follow_sound(const ts::Packet& packet, const ts::Cutter::Verdict& verdict) {
    if (cutter_.lacks_video() || (lists_video() && is_cut_by_time_))
      sound_.add(packet, verdict.starts_frame);
    if (!cutter_.lacks_video()) return;
    sound_falls_short_ |= verdict.follows_shortfall;
    if (verdict.follows_shortfall) sound_check_.note_hole(kUnknownLoss);
    sound_check_.note_counter(packet);
    if (verdict.starts_frame && !packet.starts_unit()) sound_check_.note_cut_in_sound();
  }

  void follow_other_programs(OpenFrame& frame, const ts::Packet& packet, LocalTime arrived) const {
    if (ends_stall_before_tail(arrived)) frame.resumed_at = arrived;
    if (cutter_.is_of_other_program(packet.pid()) && packet.has_payload()) {
      std::erase(frame.unfinished, packet.pid());
      if (!packet.padded()) frame.unfinished.push_back(packet.pid());
    }
  }

  /// Takes each packet that is not of the video.
  void follow_length_of_sound(OpenFrame& frame, const ts::Packet& packet) const {
    if (packet.has_error() || cutter_.is_of_other_program(packet.pid())) return;
    if (const auto start = packet.starts_unit() ? ts::pes_start(packet) : std::nullopt;
        start && start->size && packet.pid() != cutter_.video_pid()) {
      frame.sound_pid = packet.pid();
      frame.sound_due = static_cast<std::int64_t>(*start->size);
    }
    if (packet.pid() == frame.sound_pid) frame.sound_due -= std::ssize(packet.payload());
  }

  void take_packet(const ts::Packet& packet, const ts::Arrivals::Piece& piece,
                   size_t packets_after) {
    follow_new_run(packet);
    ts::Cutter::Verdict verdict = cutter_.add(piece.arrived, packet);
    seam_ |= verdict.seam;
    if (verdict.video) flushes_.note_video(verdict.starts_frame);
    const bool in_tail = follow_lead_in(packet, verdict, piece.arrived);
    if (packet.has_error() ||
        (cutter_.is_of_other_program(packet.pid()) && !counters_.is_followed_by(packet)))
      doubt_multiplex();
    const bool opens_run = may_begin_run(packet, piece.earliest());
    if (opens_run) begin_run(packet);
    follow_sound(packet, verdict);
    counters_.note(packet);
    if (!opens_run) follow_loss(packet, verdict, piece);
    if (!frame_ || verdict.starts_frame || has_lasted_too_long(piece.earliest()))
      begin_frame(packet, verdict, piece, packets_after);
    OpenFrame& frame = *frame_;
    frame.note_silence(last_arrival_, piece.arrived);
    if (cutter_.lacks_video()) sound_check_.add(packet, verdict.starts_frame);
    if (in_tail || may_be_cut_by_other_program(piece.arrived)) frame.damage = kJoinedLate;
    if (verdict.video && cutter_.pictures().is_broken() && frame.damage.empty()) {
      frame.damage = kLost;
    }
    // A wait that was needed renews the habit, which would otherwise lapse and cost another rest.
    if (frame.has_video && !verdict.video && piece.arrived > last_arrival_ + kIdle && may_pause())
      paused_in_frame_at_ = now_;
    frame.has_video |= verdict.video;
    frame.is_unchecked |= packet.scrambled() && !cutter_.has_tables() && !verdict.video;
    follow_other_programs(frame, packet, piece.arrived);
    if (!verdict.video) follow_length_of_sound(frame, packet);
    if (frame.finder && verdict.video) frame.finder->add(packet);

    if (allowance_ < 0 && frame.bytes == ts::kPacketBytes) frame.refused_for = kTooFast;
    if (frame.bytes + ts::kPacketBytes > kMaxFrameBytes) frame.refused_for = kTooLarge;
    // Even a refused frame keeps a packet, so that it has a number and edges log its gap.
    if (!frame.refused_for.empty() && frame.bytes > 0) return;
    ENSURE_IN_TESTS(unsent_.empty() || unsent_.data() + unsent_.size() == packet.bytes().data(),
                    "a frame's unsent packets lie side by side");
    frame.bytes += ts::kPacketBytes;
    unsent_ = {unsent_.empty() ? packet.bytes().data() : unsent_.data(),
               unsent_.size() + ts::kPacketBytes};
  }

  void begin_run(const ts::Packet& tables) {
    end_frame(Ending::kSilence);
    follows_first_tables_ = tables.counter() == 0;
    // Tables that count afresh are no part of the last picture's frame.
    ended_with_video_ &= counters_.is_followed_by(tables);
  }

  /// Gives what is left of a lost frame a frame of its own, which is skipped.
  void follow_loss(const ts::Packet& packet, ts::Cutter::Verdict& verdict,
                   const ts::Arrivals::Piece& piece) {
    // Borrowed packets may come after silence has ended the frame before their hole.
    const bool was_flowing = frame_ || piece.arrived < last_arrival_ + kIdle;
    if (verdict.after_lost_start && was_flowing && !is_multiplex_whole())
      begin_lost_frame(piece.arrived);
    if (!verdict.starts_frame && !verdict.video) skip_remains_of_dropout(piece);
    if (verdict.starts_frame && verdict.video && awaits_stamp(packet, piece.arrived)) {
      if (!frame_) begin_lost_frame(piece.arrived);
      frame_->damage = kLost;
      verdict.starts_frame = false;
    }
  }

  /// Such a frame begins inside a picture of the main program. A stream may lack tables for good.
  [[nodiscard]] bool may_be_cut_by_other_program(LocalTime arrived) const {
    return has_joined_late_ && cutter_.is_guessing_program() &&
           arrived - first_arrival_ < kLongestLeadIn;
  }

  /// Returns whether the packet belongs to a frame whose head came before the sender was heard.
  bool follow_lead_in(const ts::Packet& packet, const ts::Cutter::Verdict& verdict,
                      LocalTime arrived) {
    if (!lead_in_) return false;
    // A silence shows nothing of the stream, so it does not use that time up.
    if (arrived > first_arrival_) led_in_for_ += std::min(arrived - last_arrival_, kLongIdle);
    if (led_in_for_ > kLongestLeadIn) {
      lead_in_.reset();
      return false;
    }
    lead_in_->add(packet);
    counters_broke_ |= !counters_.is_followed_by(packet);
    if (!verdict.starts_frame || !(verdict.video || cutter_.lacks_video())) {
      // Until the tables come, nothing shows where scrambled pictures begin.
      return lead_in_->is_tail() || (packet.scrambled() && !cutter_.has_tables());
    }
    const ts::VideoCodec codec = cutter_.codec().value_or(ts::VideoCodec::kOther);
    if (verdict.video && !may_start_keyframe(codec, packet)) lead_in_->note_plain_picture();
    if (frame_ && lead_in_->is_tail()) frame_->damage = kJoinedLate;
    const bool is_plain =
        !cutter_.has_tables() && (cutter_.lacks_video() || !may_open_stream(packet));
    const auto step = step_to({.dts = ts::picture_stamp(packet.bytes()), .pcr = packet.pcr()});
    const bool has_other_stamps = step && (*step <= 0s || !fills_silence(arrived, *step));
    resumes_ = (lead_in_->is_mid_stream() || is_plain) && (counters_broke_ || has_other_stamps);
    // Sound has no keyframes, so only its tables tell a restart behind a muxer from a loss.
    resumes_ &= !has_hole_ && (is_plain || verdict.video || !has_other_stamps);
    begins_live_ = !is_connected_ && !lead_in_->is_mid_stream() && !is_plain;
    lead_in_.reset();
    return false;
  }

  // The picture before it is whole and plays. This frame gives edges a gap to log.
  void begin_lost_frame(LocalTime arrived) {
    if (!frame_ || frame_->has_video) {
      clock_.add_lost(now_, std::min(clock_.newest() + span_, arrived));
      end_frame(Ending::kNextPicture);
      frame_ = OpenFrame{.arrived = arrived, .bytes = kNullPacket.size()};
      sink_.begin_frame(now_, true);
      sink_.add_bytes(now_, kNullPacket, false);
    }
    frame_->damage = kLost;
  }

  /// Takes each picture's start. Where few bear a stamp, nothing places those that follow a loss,
  /// or shows whether they are of the same run. So the lost frame takes them in, up to the next
  /// stamp.
  bool awaits_stamp(const ts::Packet& start, LocalTime arrived) {
    const bool follows_loss = (lost_video_ && !frame_) || cutter_.pictures().has_harm() ||
                              (frame_ && frame_->damage == kLost);
    const Duration pcr_step = step_to({.pcr = start.pcr()}).value_or(0s);
    const bool is_placed = ts::picture_stamp(start.bytes()) || seam_ ||
                           (pcr_step > 0s && fills_silence(arrived, pcr_step));
    const bool awaits = follows_loss && !is_placed && is_stamped_lately_ && !is_multiplex_whole() &&
                        arrived - kLongestWithoutStamp < awaits_stamp_since_;
    awaits_stamp_since_ = awaits ? std::min(awaits_stamp_since_, arrived) : kNever;
    return awaits;
  }

  /// What follows a dropout up to the next cut by time is the end of a lost frame. The others are
  /// counted only at that cut, and need the time between. A longer silence is a stall.
  void skip_remains_of_dropout(const ts::Arrivals::Piece& piece) {
    const Duration silence = piece.arrived - last_arrival_;
    if (!is_cut_by_time_ || seam_ || !cutter_.pictures().has_any_loss() || silence <= kIdle ||
        silence > span_ + kLongestUsualPause || (frame_ && !has_lasted_too_long(piece.earliest())))
      return;
    end_frame(Ending::kTime);
    if (!lost_video_) sound_.note_uncut_frame();
    begin_lost_frame(piece.arrived);
  }

  /// Returns whether the picture at a seam goes on with the last stream, after others that did not
  /// come. Unless that is known, its stamp must account for the silence, or it may be another
  /// encoder's. Where the stamps go back, only a clip that loops is known to have run on meanwhile.
  bool cross_seam(const ts::Packet& packet, LocalTime arrived,
                  const ts::CaptureClock::Stamps& stamps) {
    if (!last_picture_ || packet.pid() != cutter_.video_pid() || !packet.starts_unit())
      return false;
    const std::optional<Duration> step = step_to(stamps);
    if (!step) return has_same_stream_ || (resumes_ && !stamps.dts);
    const bool runs_on =
        *step > 0s && (has_same_stream_ || (resumes_ && fills_silence(arrived, *step)));
    if (runs_on && !has_same_stream_) return count_across_senders(arrived, *step);
    if (runs_on || (*step > 0s && *step <= (resumes_ ? span_ * 3 / 2 : ts::kLongestLoss)))
      return runs_on;
    // Two fields that have come together are followed by the time of both.
    const Duration usual =
        picture_span_ < span_ / 2 ? span_ + span_before_ : std::max(span_, span_before_);
    if (arrived <= last_picture_->arrived + (usual * 3 / 2)) return runs_on;
    const bool is_mid_stream = !may_open_stream(packet);
    if (has_had(packet)) return has_same_stream_ || is_mid_stream;
    // Nothing says how much a loss took where the encoder has restarted in it, but it took some.
    if ((has_same_stream_ || resumes_) && is_mid_stream &&
        arrived < last_picture_->arrived + ts::kLongestLoss) {
      sink_.note_skipped(1);
      has_hole_ = true;
    }
    return runs_on;
  }

  /// A new sender may have another muxer's stamps, or come by another way, so the size of a loss is
  /// known only if the stamps and the silence agree. Returns whether they do.
  bool count_across_senders(LocalTime arrived, Duration step) {
    const Duration silence = arrived - last_picture_.value().arrived;
    const Duration period = stamp_period();
    if (period == 0s || step < period * 3 / 2 || std::chrono::abs(step - silence) < period / 2)
      return true;
    has_hole_ = true;
    return false;
  }

  /// Before the tables come, only the last sender's codec can show a plain picture.
  [[nodiscard]] bool may_open_stream(const ts::Packet& start) const {
    if (start.scrambled() || (flags_keyframes_ && !cutter_.has_tables()))
      return start.random_access();
    return may_start_keyframe(cutter_.has_tables() ? cutter_.codec().value() : former_codec_,
                              start);
  }

  [[nodiscard]] bool has_had(const ts::Packet& start) const {
    return std::ranges::count(starts_, ts::hash_of(start.payload())) > 0;
  }

  /// From the last picture, if both show the same clock.
  [[nodiscard]] std::optional<Duration> step_to(const ts::CaptureClock::Stamps& stamps) const {
    if (last_picture_ && last_picture_->dts && stamps.dts)
      return ts::to_duration(ts::ticks_between(*last_picture_->dts, *stamps.dts));
    if (last_picture_ && last_picture_->pcr && stamps.pcr)
      return ts::to_duration(ts::ticks_between(*last_picture_->pcr, *stamps.pcr));
    return std::nullopt;
  }

  void note_picture(const ts::Packet& packet, const Picture& picture, bool afresh) {
    if (last_picture_) picture_span_ = picture.arrived - last_picture_->arrived;
    const Duration step = step_to({.dts = picture.dts, .pcr = picture.pcr}).value_or(0s);
    if (step > 0s && !afresh && !lost_video_) stamp_steps_ = {step, stamp_steps_[0]};
    lump_ = !afresh && picture_span_ < step / 2 ? std::min(lump_ + 1, kLeastLump) : 1;
    if (lump_ == kLeastLump) lumped_at_ = now_;
    if (picture.dts) stamped_at_ = picture.arrived;
    is_stamped_lately_ = picture.arrived < stamped_at_ + kLongestWithoutStamp;
    last_picture_ = picture;
    flags_keyframes_ |= packet.random_access();
    if (afresh && !has_had(packet)) starts_.clear();
    starts_.push_back(ts::hash_of(packet.payload()));
    if (starts_.size() > kLongestLoop) starts_.pop_front();
  }

  [[nodiscard]] bool fills_silence(LocalTime arrived, Duration step) const {
    return ts::accounts_for(step, last_picture_ ? arrived - last_picture_->arrived : 0s);
  }

  /// Takes each frame's first packet. `is_cut`: it is cut there for lack of pictures. Returns how
  /// many such frames are lost before it.
  size_t count_sound(const ts::Packet& packet, bool is_cut, LocalTime arrived) {
    using enum ts::SoundCount::Way;
    sound_has_seam_ |= seam_;
    const std::optional<ts::Ticks> pcr = packet.pcr();
    if (!is_cut || !pcr) {
      // The rest of a skipped frame gets no number.
      if (!lost_video_ || packet.starts_unit() || pcr) sound_.note_uncut_frame();
      return 0;
    }
    const bool has_loss =
        std::exchange(sound_has_loss_, false) || cutter_.pictures().has_any_loss();
    const bool falls_short = std::exchange(sound_falls_short_, false);
    const bool has_seam = std::exchange(sound_has_seam_, false);
    // Where the video only rests, a picture may lie in any other step.
    if (!cutter_.lacks_video() && (has_seam || !is_cut_by_time_ || packet.scrambled()))
      return sound_.add_cut(arrived, *pcr, kOtherStream);
    ts::SoundCount::Way way = has_loss ? kLoss : kWhole;
    if (has_seam) way = resumes_ ? kLossOrOtherStream : kOtherStream;
    if (has_seam && has_same_stream_) way = kLoss;
    const size_t lost = sound_.add_cut(arrived, *pcr, way);
    // A muxer that pauses falls short of its rate too, so that alone counts no frames.
    frame_->follows_hole = sound_.has_hole() || (falls_short && way == kWhole && lost == 0);
    return lost;
  }

  /// Of the frames before this one, which no picture's stamp can count. They share the time of the
  /// frame that has just been closed, so the sink hears of its end only here.
  void tell_of_missing(const ts::Packet& packet, const ts::Cutter::Verdict& verdict,
                       LocalTime arrived, std::optional<FrameTraits> closed) {
    const bool is_sound = verdict.starts_frame && cutter_.lacks_video();
    const bool is_in_rest = verdict.starts_frame && !verdict.video && lists_video();
    const size_t lost_sound = count_sound(packet, is_sound || is_in_rest, arrived);
    if (verdict.starts_frame) is_cut_by_time_ = !verdict.video;
    if (closed) {
      closed->span /= static_cast<std::int64_t>(lost_sound) + 1;
      sink_.end_frame(now_, *closed);
    }
    has_same_stream_ &= !is_sound;
    if (!is_sound && !(verdict.starts_frame && verdict.video)) {
      if (lost_sound > 0) sink_.note_skipped(lost_sound);
      return;
    }
    const size_t skipped = std::exchange(skipped_frames_, 0);
    sink_.note_skipped(skipped > 0 ? skipped : lost_sound);
  }

  /// Takes each frame's start. Where no stamps can say how many pictures are missing, only the time
  /// does. A picture that a mere stall has broken must not make that stall a loss.
  bool is_loss_counted(bool is_picture, const ts::CaptureClock::Stamps& stamps, bool after_loss) {
    has_shown_loss_ |= after_loss;
    if (!is_picture) return true;
    const bool is_stamped = std::exchange(was_stamped_, stamps.dts.has_value()) && was_stamped_;
    return std::exchange(has_shown_loss_, false) || is_stamped ||
           cutter_.pictures().may_hide_loss();
  }

  /// What came between a loss of video and the next picture is what is left of a lost frame.
  void skip_remains_of_lost_frame(const ts::Cutter::Verdict& verdict) {
    if (frame_ && !frame_->has_video &&
        (frame_->opens_after_loss || cutter_.pictures().may_hide_loss()) &&
        (lost_video_ || verdict.after_lost_start))
      frame_->damage = kLost;
  }

  /// `step` is from the last picture to the next. What lies between the pictures of a slide show is
  /// in time, but what was held up would leave apart from the rest of its frame.
  void skip_late_rest(Duration step) {
    if (!frame_ || !frame_->is_rest || !frame_->damage.empty() || !last_picture_) return;
    const Duration after = frame_->arrived - last_picture_->arrived;
    const bool was_held_up = step < kIdle && frame_->follows_silence;
    if (was_held_up || after > step + kLongestForTail) frame_->damage = kLateRest;
    if (was_held_up && after < kLongestForTail) paused_in_frame_at_ = now_;
  }

  [[nodiscard]] bool resumes_in_unit(const ts::Packet& packet, LocalTime arrived) const {
    return arrived > last_arrival_ + kIdle && packet.pid() != ts::kNullPid &&
           packet.has_payload() && !packet.starts_unit();
  }

  /// Takes each picture, even at a seam. A run opens with whole units, and a lost frame's rest not.
  void skip_rest_after_loss(bool after_loss) {
    if (!frame_ || !frame_->is_rest) return;
    // Another run's counter may happen to follow on from the last one's.
    const bool has_other_tail = seam_ && frame_->has_video && frame_->follows_silence;
    if ((after_loss && frame_->lacks_head) || has_other_tail) frame_->damage = kLost;
  }

  [[nodiscard]] bool is_rest_of_skipped_sound(const ts::Packet& packet,
                                              const ts::Cutter::Verdict& verdict) const {
    return cutter_.lacks_video() && lost_video_ && !verdict.starts_frame && !packet.starts_unit();
  }

  /// One program's step back that is too short for a seam would pass for a delay of them all.
  [[nodiscard]] bool steps_back_alone(const ts::Packet& packet,
                                      const ts::CaptureClock::Stamps& stamps) const {
    return cutter_.has_other_programs() && packet.pcr() &&
           step_to({.pcr = stamps.pcr}).value_or(1s) <= 0s;
  }

  /// Takes each frame's start. The first field's stamp says nothing of the other programs there.
  bool is_second_field_in_multiplex(const ts::Packet& packet,
                                    const ts::CaptureClock::Stamps& stamps) {
    if (!cutter_.may_have_other_programs() || packet.pcr() || !stamps.dts || !last_picture_)
      return false;
    const bool follows_loss =
        lost_video_ || cutter_.pictures().has_harm() || (frame_ && frame_->damage == kLost);
    fields_share_stamp_ = last_picture_->dts == stamps.dts || (fields_share_stamp_ && follows_loss);
    return fields_share_stamp_;
  }

  /// `is_counted`: the PCR shows that nothing is missing, so a silence only lay between datagrams.
  void note_span(Duration span, bool afresh, LocalTime next_arrived, bool is_counted) {
    if (span > span_ * 3 / 2) sound_check_.note_pause();
    // It stopped for as long as the stamps skip, and not just for a tail that waited for the next.
    if (cutter_.pictures().may_hide_loss() && !is_counted &&
        frame_->silence_ended < next_arrived - 1ms &&
        std::min(span, frame_->silence) > std::max(span - span_, span_ * 3 / 2))
      sound_check_.note_splice();
    if (!afresh) span_before_ = std::exchange(span_, span);
  }

  /// Such a frame lasts no longer than one that the silence has ended.
  [[nodiscard]] bool has_waited_for_tail(LocalTime next_arrived) const {
    return lacks_tail() && stamp_period() < kIdle && next_arrived > last_arrival_ + kIdle;
  }

  void tell_clock(const ts::Packet& packet, ts::CaptureClock::Stamps stamps, LocalTime arrived,
                  bool afresh) {
    const bool steps_back = steps_back_alone(packet, stamps);
    if (std::exchange(begins_live_, false)) {
      clock_.restart(/*may_have_backlog=*/false);
    } else if (afresh && may_run_on_ && !steps_back) {
      clock_.cross_seam(arrived, stamps);
    } else if (afresh || steps_back) {
      clock_.restart(may_have_backlog_);
    }
    if (afresh) may_run_on_ = may_have_backlog_;
    // A clock that has stepped back or stood still says nothing until it runs again.
    if (is_second_field_in_multiplex(packet, stamps) || steps_back) stamps = {};
    clock_.add(now_, arrived, stamps);
  }

  void begin_frame(const ts::Packet& packet, const ts::Cutter::Verdict& verdict,
                   const ts::Arrivals::Piece& piece, size_t packets_after) {
    // Tables that lead the first picture after a seam are no part of the new timeline yet.
    const bool afresh = seam_ && verdict.starts_frame;
    const auto stamps = verdict.starts_frame ? cutter_.stamps(piece.arrived, packets_after)
                                             : ts::CaptureClock::Stamps{};
    const LocalTime last_capture = clock_.newest();
    tell_clock(packet, stamps, piece.arrived, afresh);
    if (frame_ && !has_waited_for_tail(piece.arrived)) {
      note_span(std::max<Duration>(clock_.newest() - clock_.before_newest(), 1us), afresh,
                piece.arrived, verdict.follows_all);
    }
    // A silence in a backlog passed while no timer could end the frame.
    const bool was_silent = piece.earliest() - last_arrival_ > kLongIdle;
    const bool fell_silent = was_silent && !verdict.starts_frame;
    const bool is_picture = verdict.starts_frame && verdict.video;
    if (frame_ && !afresh && !was_silent) {
      frame_->whole_after =
          piece.arrived - std::max(last_capture, frame_->arrived - clock_.usual_lateness());
    }
    const Ending early = fell_silent ? Ending::kSilence : Ending::kTime;
    const std::optional<ts::KeyframeFinder> before = frame_ ? frame_->finder : std::nullopt;
    const bool after_loss = cutter_.pictures().has_any_loss();
    if (is_picture) skip_rest_after_loss(after_loss);
    if (is_picture && !afresh) {
      skip_remains_of_lost_frame(verdict);
      skip_late_rest(step_to(stamps).value_or(picture_span_));
    }
    const auto closed = close_frame(is_picture ? Ending::kNextPicture : early);

    frame_ = OpenFrame{.arrived = piece.arrived,
                       .discontinuity = afresh,
                       .opens_after_loss = after_loss,
                       .is_rest = ended_with_video_ && !verdict.starts_frame && !seam_,
                       .follows_silence = ended_in_silence_};
    frame_->lacks_head = resumes_in_unit(packet, piece.arrived);
    if (is_rest_of_skipped_sound(packet, verdict)) frame_->damage = kLost;
    if (const auto codec = cutter_.codec(); codec && is_picture) {
      frame_->finder.emplace(*codec, packet.random_access());
      if (before) frame_->finder->carry_on_from(*before);
    }
    tell_of_missing(packet, verdict, piece.arrived, closed);
    seam_ &= !afresh;
    started_ = true;
    bool follows_loss = (is_loss_counted(is_picture, stamps, after_loss) && lost_video_) ||
                        verdict.after_lost_start;
    if (afresh) follows_loss = cross_seam(packet, piece.arrived, stamps);
    sink_.begin_frame(now_, follows_loss);
    resumes_ = false;
    has_same_stream_ &= !is_picture;
    if (!is_picture && !(verdict.starts_frame && cutter_.lacks_video())) return;
    frame_->follows_hole |= std::exchange(has_hole_, false);
    note_picture(packet, {piece.arrived, stamps.dts, stamps.pcr}, afresh);
    lost_video_ = false;
  }

  [[nodiscard]] bool keyframe() const {
    return frame_->finder ? frame_->finder->keyframe() : cutter_.lacks_video();
  }

  void pass_on() {
    ENSURE_IN_TESTS(unsent_.empty() || frame_.has_value(),
                    "bytes go to the sink only within a frame");
    if (!unsent_.empty()) sink_.add_bytes(now_, std::exchange(unsent_, {}), keyframe());
  }

  void end_frame(Ending ending) {
    if (const std::optional<FrameTraits> traits = close_frame(ending))
      sink_.end_frame(now_, *traits);
  }

  /// Of the open frame, if it ends so. No check of its picture can show these.
  [[nodiscard]] std::string_view harm_beside_pictures(Ending ending) {
    if (ending == Ending::kSilence && is_inside_sound()) return kBrokeOff;
    const bool has_loss = frame_->opens_after_loss || cutter_.pictures().has_any_loss();
    return frame_->is_unchecked && !frame_->has_video && has_loss ? kLost : "";
  }

  /// Returns what the sink has yet to be told of the frame, if one was open.
  std::optional<FrameTraits> close_frame(Ending ending) {
    using Harm = ts::PictureCheck::Harm;
    if (frame_ && frame_->has_video && ending != Ending::kNextPicture) {
      cutter_.pictures().note_early_end(ending == Ending::kSilence);
    }
    const Harm harm = cutter_.pictures().take_harm();
    // A loss may show only after silence has ended the frame before it.
    lost_video_ |= !frame_ && harm == Harm::kLoss;
    if (!frame_) return std::nullopt;
    pass_on();
    ENSURE_IN_TESTS(frame_->bytes > 0 && frame_->bytes <= kMaxFrameBytes,
                    "a frame has a packet, and is within the limit");
    if (harm != Harm::kNone && frame_->has_video && frame_->damage.empty()) {
      frame_->damage = harm == Harm::kLoss ? kLost : kBrokeOff;
    }
    if (frame_->damage.empty()) frame_->damage = harm_beside_pictures(ending);
    if (ending == Ending::kSilence) sound_check_.note_pause();
    if (ending == Ending::kSilence && picture_span_ < kIdle) skip_late_rest(picture_span_);
    if (cutter_.lacks_video() && sound_check_.is_harmed() && frame_->damage.empty())
      frame_->damage = kLost;
    // What follows a silence may be the rest of this frame, or of a lost one.
    if (ending != Ending::kSilence) sound_check_.begin_frame();
    // The rest of a picture that a stall has cut in two is no whole frame of the multiplexer's.
    if (ending == Ending::kNextPicture && frame_->finder && is_multiplex_whole())
      frame_->damage = {};
    frames_in_doubt_ = std::max(frames_in_doubt_ - 1, 0);
    if (!frame_->refused_for.empty()) frame_->damage = frame_->refused_for;
    const FrameTraits traits{.keyframe = keyframe(),
                             .damaged = !frame_->damage.empty(),
                             .incomplete = cutter_.pictures().take_any_loss(),
                             .discontinuity = frame_->discontinuity,
                             .span = span_,
                             .intra_refresh = frame_->finder && frame_->finder->is_intra_refresh(),
                             .follows_hole = frame_->follows_hole};
    lost_video_ |= traits.damaged && frame_->damage != kLateRest;
    ended_with_video_ = frame_->has_video;
    ended_in_silence_ = ending == Ending::kSilence;
    has_shown_loss_ |= traits.incomplete;
    sound_has_loss_ |= traits.incomplete;
    if (!traits.incomplete) sound_.note_whole_frame(frame_->bytes);
    // What was under way before this process listened, as in an upgrade, is no fault of the input.
    const bool predates_us = has_joined_late_ && frame_->damage == kJoinedLate;
    monitor_.note_frame(now_, frame_->whole_after, predates_us ? "" : frame_->damage);
    if (frame_->finder || !cutter_.codec() || !lead_in_) note_format();
    frame_.reset();
    return traits;
  }

  void note_format() {
    std::string format = cutter_.describe();
    if (aligner_.stride() > ts::kPacketBytes) {
      format += ", cut down from " + std::to_string(aligner_.stride()) + "-byte packets";
    }
    monitor_.note_format(now_, std::move(format));
    if (!cutter_.has_tables() && frame_->arrived - first_arrival_ > kLongestWithoutTables) {
      monitor_.note_omission(now_, kNoTables);
    } else if (frame_->finder && frame_->finder->lacks_headers() && frame_->damage.empty()) {
      monitor_.note_omission(now_, kNoHeaders);
    }
  }

  ts::CaptureClock clock_;
  ts::UndatedFrames sink_;
  ts::InputMonitor monitor_;
  ts::Aligner aligner_{[this](ByteView packets) { take_packets(packets); },
                       [this](ByteView junk) { monitor_.note_junk(now_, junk); }};
  ts::Arrivals arrivals_;
  ts::Cutter cutter_{true};
  /// The last cut was by the PCR, and not at a picture.
  bool is_cut_by_time_ = false;
  std::optional<ts::Cutter> before_slate_;
  /// Until the sender's first picture.
  std::optional<ts::LeadIn> lead_in_{true};
  Duration led_in_for_{};
  /// The sender is the first, and was under way. Legs know the program of any later one.
  bool has_joined_late_ = true;
  LocalTime first_arrival_ = kNever;
  /// The sender may hold frames back while it cannot send, and the next seam may lie in one stream.
  bool may_have_backlog_ = true;
  bool may_run_on_ = true;
  bool is_connected_ = false;
  /// The picture at hand is its encoder's first, and nothing has kept that waiting for us.
  bool begins_live_ = false;

  LocalTime now_{};
  /// Of the last packet.
  LocalTime last_arrival_ = kLongAgo;
  std::uint64_t piece_end_ = 0;
  LocalTime idle_at_ = kNever;
  bool graced_ = false;
  /// Bytes that may still come before the input counts as too fast.
  double allowance_ = kBurstBytes;

  std::optional<OpenFrame> frame_;
  /// The open frame's packets in the run at hand.
  ByteView unsent_;
  Duration span_ = 16ms;
  /// Two fields may come together, and then only every other span is a picture's time.
  Duration span_before_{};
  /// Between the last two pictures.
  Duration picture_span_ = ts::kLongestLoss;
  /// The last two steps of the stamps from one picture to the next.
  std::array<Duration, 2> stamp_steps_{};
  /// When a picture last had a DTS, and whether that was shortly before the last picture.
  LocalTime stamped_at_ = kLongAgo;
  bool is_stamped_lately_ = false;
  /// Since when pictures have been skipped for lack of one.
  LocalTime awaits_stamp_since_ = kNever;
  /// How many of the last pictures came together, up to kLeastLump.
  int lump_ = 0;
  LocalTime lumped_at_ = kLongAgo;
  /// When the sender last paused between a picture and the rest of its frame.
  LocalTime paused_in_frame_at_ = kLongAgo;
  bool started_ = false;
  /// Of the last frame.
  bool ended_with_video_ = false;
  bool ended_in_silence_ = false;
  /// Since the last picture began, and whether that had a DTS.
  bool has_shown_loss_ = false;
  bool was_stamped_ = false;
  /// A picture has had the random access flag.
  bool flags_keyframes_ = false;
  bool fields_share_stamp_ = false;
  int frames_in_doubt_ = 0;
  /// Since the last picture began, or the last cut of a stream without pictures.
  bool lost_video_ = false;
  std::optional<Picture> last_picture_;
  /// Of this stream's recent pictures: the hashes of their first packets.
  std::deque<size_t> starts_;
  /// The transport knows that the next picture is of the last one's stream, however far it leaps.
  bool has_same_stream_ = false;
  ts::VideoCodec former_codec_ = ts::VideoCodec::kOther;
  /// As the sender has told, until its first frame.
  size_t skipped_frames_ = 0;
  ts::FlushHabit flushes_;
  ts::SoundCheck sound_check_;
  ts::SoundCount sound_;
  /// Since its last cut.
  bool sound_has_loss_ = false;
  bool sound_falls_short_ = false;
  bool sound_has_seam_ = false;
  std::optional<ts::SeamWait> wait_;
  Duration slack_ = kForever;
  ts::PacketCounters counters_;
  /// From the last sender to this one. Otherwise a skip in the stamps is the encoder's own pause.
  bool counters_broke_ = false;
  /// The picture at hand is a new sender's first, and packets of its muxer's are missing before it.
  bool resumes_ = false;
  /// Since the last packet of the video, tables have come that may open a run.
  bool follows_first_tables_ = false;
  /// Nothing says how many frames are missing before the next picture, or the next cut of sound.
  bool has_hole_ = false;
  /// The next cut is a discontinuity.
  bool seam_ = false;
};

Framer::Framer(FrameSink& sink, EventSink& events)
    : state_(std::make_unique<State>(sink, events)) {}
Framer::~Framer() = default;

void Framer::handle_bytes(LocalTime now, LocalTime arrived, ByteView bytes, Duration doubt) {
  state_->handle_bytes(now, arrived, bytes, doubt);
}
void Framer::handle_loss(LocalTime now, size_t most_bytes) { state_->handle_loss(now, most_bytes); }
void Framer::handle_restart(LocalTime now, InputSender sender) {
  state_->handle_restart(now, sender);
}
void Framer::handle_legs(std::vector<LegStatus> legs) { state_->handle_legs(std::move(legs)); }
void Framer::expect_hidden_loss() { state_->expect_hidden_loss(); }
void Framer::expect_more(LocalTime by) { state_->expect_more(by); }
void Framer::forget_arrivals() { state_->forget_arrivals(); }
void Framer::set_slack(Duration slack) { state_->set_slack(slack); }
void Framer::advance(LocalTime now) { state_->advance(now); }
LocalTime Framer::next_wake() const { return state_->next_wake(); }
InputStatus Framer::status(LocalTime now) const { return state_->status(now); }
const ts::PacketCounters& Framer::counters() const { return state_->counters(); }

}  // namespace lockstep
