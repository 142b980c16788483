#include "core/ts/framer.h"

#include <algorithm>
#include <utility>

#include "core/ts/aligner.h"
#include "core/ts/arrivals.h"
#include "core/ts/broken_ends.h"
#include "core/ts/cutter.h"
#include "core/ts/input_monitor.h"
#include "core/ts/keyframe_finder.h"

namespace lockstep {
namespace {

/// A frame's end shows only when the next begins, so silence has to end the last one.
constexpr Duration kIdle = 250ms;
/// In mid-picture, and for audio, which muxers send in lumps.
constexpr Duration kLongIdle = 400ms;
/// After a freeze of this process, the rest of the open frame may be waiting to be read.
constexpr Duration kOverslept = 20ms;
constexpr Duration kGrace = 10ms;
constexpr double kBurstBytes = 4.0 * kMaxFrameBytes;

constexpr std::string_view kLost = "packets were lost or corrupted on the way from the encoder";
constexpr std::string_view kJoinedLate = "the source joined the stream in mid-frame";
constexpr std::string_view kBrokeOff = "the input stopped in mid-frame";
constexpr std::string_view kTooLarge = "a frame is above the limit of 8 MiB";
constexpr std::string_view kTooFast = "the input is above the limit of 200 Mbps";
static_assert(kMaxFrameBytes == size_t{8} << 20U && kMaxFeedBps == 200e6, "see the messages");

struct OpenFrame {
  LocalTime arrived{};
  LocalTime capture{};
  /// From its capture, if it was the encoder's next frame that ended it.
  Duration whole_after{};
  size_t bytes = 0;
  bool discontinuity = false;
  /// Its bytes go no further.
  bool refused = false;
  std::string_view damage;
  /// Only a frame that starts with a picture has one.
  std::optional<ts::KeyframeFinder> finder;
};

}  // namespace

class Framer::State {
 public:
  State(FrameSink& sink, EventSink& events) : sink_(sink), monitor_(events) {}

  void handle_bytes(LocalTime now, LocalTime arrived, ByteView bytes, Duration doubt) {
    if (bytes.empty()) return;
    now_ = now;
    const LocalTime before = arrivals_.newest().arrived;
    arrivals_.add(std::min(arrived, now), doubt, bytes.size());
    const double earned = to_seconds(arrivals_.newest().arrived - before) * kMaxFeedBps / 8;
    allowance_ = std::clamp(allowance_ + earned - static_cast<double>(bytes.size()),
                            -double{kMaxFrameBytes}, kBurstBytes);
    aligner_.add(bytes);
    arrivals_.forget_all_but(aligner_.held_bytes());
    const bool more_is_due =
        cutter_.in_mid_picture() || aligner_.held_bytes() > 0 || cutter_.lacks_video();
    idle_at_ = now + (more_is_due ? kLongIdle : kIdle);
    graced_ = false;
    monitor_.advance(now);
  }

  void handle_loss() {
    if (aligner_.held_bytes() > 0) aligner_.reset();
    cutter_.note_loss();
  }

  void handle_restart(LocalTime now, InputSender sender) {
    now_ = now;
    end_frame(/*fell_silent=*/true);
    aligner_.reset();
    cutter_ = ts::Cutter(sender.may_hide_loss);
    seam_ = started_;
    head_lost_ = false;
    in_step_ = false;
    ends_ = ts::BrokenEnds(sender);
  }

  void advance(LocalTime now) {
    now_ = now;
    if (frame_ && now >= idle_at_ + kOverslept && !graced_) {
      idle_at_ = now + kGrace;
      graced_ = true;
    }
    if (frame_ && now >= idle_at_) end_frame(/*fell_silent=*/true);
    monitor_.advance(now);
  }

  [[nodiscard]] LocalTime next_wake() const {
    return std::min(frame_ ? idle_at_ : kNever, monitor_.next_wake());
  }

  [[nodiscard]] InputStatus status(LocalTime now) const { return monitor_.status(now); }

 private:
  void take_junk(ByteView junk) {
    if (std::exchange(in_step_, false)) cutter_.note_loss();
    monitor_.note_junk(now_, junk);
  }

  void take_packets(ByteView packets) {
    in_step_ = true;
    monitor_.note_packets(now_, packets.size());
    std::uint64_t end = arrivals_.newest().end - aligner_.bytes_from_run();
    ts::for_each_packet(packets, [&](const ts::Packet& packet) {
      end += ts::kPacketBytes;
      const ts::Arrivals::Piece& piece = arrivals_.reaching(end);
      take_packet(packet, piece, (piece.end - end) / aligner_.stride());
      last_arrival_ = piece.arrived;
    });
    pass_on();
  }

  void take_packet(const ts::Packet& packet, const ts::Arrivals::Piece& piece,
                   size_t packets_after) {
    const ts::Cutter::Verdict verdict = cutter_.add(piece.arrived, packet);
    seam_ |= verdict.seam;
    const ts::BrokenEnds::Begins begins = what_begins(packet, verdict);
    const bool lacks_head = ends_.shows_missing_head(piece.arrived, packet, begins);
    if (lacks_head && frame_) frame_->damage = kJoinedLate;
    if (!frame_ || verdict.starts_frame ||
        piece.earliest() - frame_->arrived > cutter_.longest_frame()) {
      begin_frame(packet, verdict, piece, packets_after);
    }
    OpenFrame& frame = *frame_;
    if (lacks_head && begins == ts::BrokenEnds::Begins::kNoFrame) frame.damage = kJoinedLate;
    if (packet.has_error() && packet.pid() != ts::kNullPid) cutter_.note_loss();
    if (frame.finder && verdict.video) frame.finder->add(packet);

    // Even a refused frame keeps a packet, so that it has a number and edges log its gap.
    if (allowance_ < 0 && frame.bytes == ts::kPacketBytes) refuse(kTooFast);
    if (frame.bytes + ts::kPacketBytes > kMaxFrameBytes) refuse(kTooLarge);
    if (frame.refused) return;
    frame.bytes += ts::kPacketBytes;
    unsent_ = {unsent_.empty() ? packet.bytes().data() : unsent_.data(),
               unsent_.size() + ts::kPacketBytes};
  }

  void refuse(std::string_view reason) {
    frame_->refused = true;
    frame_->damage = reason;
  }

  [[nodiscard]] ts::BrokenEnds::Begins what_begins(const ts::Packet& packet,
                                                   const ts::Cutter::Verdict& verdict) const {
    using enum ts::BrokenEnds::Begins;
    if (!verdict.starts_frame || !(verdict.video || cutter_.lacks_video())) return kNoFrame;
    ts::KeyframeFinder finder(cutter_.codec().value_or(ts::VideoCodec::kOther), true);
    finder.add(packet);
    return finder.keyframe() ? kPossibleKeyframe : kOtherFrame;
  }

  void begin_frame(const ts::Packet& packet, const ts::Cutter::Verdict& verdict,
                   const ts::Arrivals::Piece& piece, size_t packets_after) {
    // Tables that lead the first picture after a seam are no part of the new timeline yet.
    const bool afresh = seam_ && verdict.starts_frame;
    if (afresh) clock_.restart();
    const auto stamps =
        verdict.starts_frame ? cutter_.stamps(packets_after) : ts::CaptureClock::Stamps{};
    const LocalTime arrived = clock_.likely_arrival(piece.arrived, piece.doubt, stamps);
    const LocalTime capture = clock_.capture(arrived, stamps);
    if (frame_ && !afresh) span_ = capture - frame_->capture;
    // A silence in a backlog passed while no timer could end the frame.
    const bool fell_silent = !verdict.starts_frame && piece.earliest() - last_arrival_ > kLongIdle;
    if (frame_ && !afresh && !fell_silent) frame_->whole_after = arrived - frame_->capture;
    end_frame(fell_silent);

    frame_ = OpenFrame{.arrived = piece.arrived, .capture = capture, .discontinuity = afresh};
    if (std::exchange(head_lost_, false) && !verdict.starts_frame) frame_->damage = kLost;
    if (const auto codec = cutter_.codec(); codec && verdict.starts_frame && verdict.video) {
      frame_->finder.emplace(*codec, packet.random_access());
    }
    seam_ &= !afresh;
    started_ = true;
    sink_.begin_frame(now_, capture);
  }

  [[nodiscard]] bool keyframe() const {
    return frame_->finder ? frame_->finder->keyframe() : cutter_.lacks_video();
  }

  void pass_on() {
    if (!unsent_.empty()) sink_.add_bytes(now_, std::exchange(unsent_, {}), keyframe());
  }

  void end_frame(bool fell_silent) {
    const bool lost = cutter_.end_frame();
    head_lost_ |= lost;
    if (lost) ends_.note_loss();
    if (!frame_) return;
    pass_on();
    if (lost && frame_->damage.empty()) frame_->damage = kLost;
    ends_.end_frame(now_, frame_->finder.has_value());
    if (fell_silent && cutter_.in_mid_picture() && ends_.stop_in_mid_picture(now_)) {
      frame_->damage = kBrokeOff;
      head_lost_ = true;
    }
    const FrameTraits traits{.keyframe = keyframe(),
                             .damaged = !frame_->damage.empty(),
                             .discontinuity = frame_->discontinuity,
                             .span = span_};
    monitor_.note_frame(now_, frame_->whole_after, frame_->damage);
    if (frame_->finder || cutter_.lacks_video() || !cutter_.codec()) note_format();
    frame_.reset();
    sink_.end_frame(now_, traits);
  }

  void note_format() {
    std::string format = cutter_.describe();
    if (aligner_.stride() > ts::kPacketBytes) {
      format += ", cut down from " + std::to_string(aligner_.stride()) + "-byte packets";
    }
    monitor_.note_format(now_, std::move(format));
  }

  FrameSink& sink_;
  ts::InputMonitor monitor_;
  ts::Aligner aligner_{[this](ByteView packets) { take_packets(packets); },
                       [this](ByteView junk) { take_junk(junk); }};
  ts::Arrivals arrivals_;
  ts::Cutter cutter_{true};
  ts::CaptureClock clock_;
  ts::BrokenEnds ends_{{.under_way = true}};

  LocalTime now_{};
  /// Of the last packet.
  LocalTime last_arrival_ = kLongAgo;
  LocalTime idle_at_ = kNever;
  bool graced_ = false;
  /// Bytes that may still come before the input counts as too fast.
  double allowance_ = kBurstBytes;

  std::optional<OpenFrame> frame_;
  /// The open frame's packets in the run at hand.
  ByteView unsent_;
  Duration span_ = 16ms;
  bool started_ = false;
  bool in_step_ = false;
  /// The next cut is a discontinuity.
  bool seam_ = false;
  /// The next frame is damaged, unless it has a start of its own.
  bool head_lost_ = false;
};

Framer::Framer(FrameSink& sink, EventSink& events)
    : state_(std::make_unique<State>(sink, events)) {}
Framer::~Framer() = default;

void Framer::handle_bytes(LocalTime now, LocalTime arrived, ByteView bytes, Duration doubt) {
  state_->handle_bytes(now, arrived, bytes, doubt);
}
void Framer::handle_loss(LocalTime /*now*/, size_t /*most_bytes*/) { state_->handle_loss(); }
void Framer::handle_restart(LocalTime now, InputSender sender) {
  state_->handle_restart(now, sender);
}
void Framer::advance(LocalTime now) { state_->advance(now); }
LocalTime Framer::next_wake() const { return state_->next_wake(); }
InputStatus Framer::status(LocalTime now) const { return state_->status(now); }

}  // namespace lockstep
