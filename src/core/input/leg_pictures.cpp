#include "core/input/leg_pictures.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "core/ts/keyframe_finder.h"

namespace lockstep::io {
namespace {

/// A PID that the tables do not vouch for gives up its role after so long.
constexpr Duration kPidSilence = 1s;
/// The standard's limit. After a longer silence the last PCR says nothing of the next picture.
constexpr Duration kLongestPcrStep = 100ms;
/// Stamps that run further ahead of the arrivals have begun afresh.
constexpr Duration kMostAhead = 1s;
/// More than lie between two legs that are merged.
constexpr int kNearPictures = 32;
/// Longer than merged legs may be apart.
constexpr Duration kLongestStart = 300ms;

}  // namespace

Datagram LegPictures::add(LocalTime now, Chunk chunk, bool has_rivals) {
  follows_counters_ = has_rivals && chunk.may_hide_loss;
  if (chunk.join == Join::kNewSender || !follows_counters_) counters_.clear();
  if (chunk.join == Join::kNewSender) {
    // The PID stays until another shows, since a second sender of one stream begins anywhere.
    tables_ = {};
    if (codec_) tables_.assume_on_air(pid_);
    has_tables_ = is_listed_ = false;
    picture_at_ = kLongAgo;
    sender_since_ = kNever;
  }
  if (chunk.join == Join::kNewSender || chunk.join == Join::kRenumbered) {
    lead_in_.emplace(chunk.under_way);
    is_under_way_ = chunk.under_way;
    start_ = ts::LeadIn(false);
    opening_ = count_ + 1 + static_cast<std::int64_t>(chunk.lost);
  }
  if (chunk.join != Join::kFollows || chunk.lost > 0) {
    if (aligner_.held_bytes() > 0) aligner_.reset();
    has_lost_ = true;
    pcr_.reset();
  }
  if (chunk.arrived > std::exchange(arrived_, chunk.arrived) + kLongestPcrStep) pcr_.reset();
  sender_since_ = std::min(sender_since_, now);
  count_ += 1 + static_cast<std::int64_t>(chunk.lost);
  Datagram datagram{
      .chunk = std::move(chunk), .added = now, .count = count_, .position = position_};
  position_ += datagram.chunk.bytes.size();
  datagram_ = &datagram;
  aligner_.add(datagram.chunk.bytes);
  datagram_ = nullptr;
  datagram.is_padding &= aligner_.held_bytes() == 0;
  datagram.is_from_start = !start_.is_mid_stream();
  return datagram;
}

const LegPicture* LegPictures::find(std::uint64_t number) const {
  if (history_.empty() || number < history_.front().number || number > history_.back().number)
    return nullptr;
  return &history_[number - history_.front().number];
}

bool LegPictures::has_several_programs() const {
  return std::ranges::count_if(tables_.programs(),
                               [](const ts::Program& one) { return !one.pmt.empty(); }) > 1;
}

void LegPictures::take_packets(ByteView packets) {
  has_lost_ |= aligner_.gap().bytes > 0;
  std::uint64_t position = position_ - aligner_.bytes_from_run();
  ts::for_each_packet(packets, [&](const ts::Packet& packet) {
    datagram_->is_padding &= packet.pid() == ts::kNullPid;
    if (packet.pid() != ts::kNullPid && !packet.has_error()) take_packet(packet, position);
    position += ts::kPacketBytes;
  });
}

void LegPictures::choose_pid(const ts::Packet& packet) {
  if (const ts::Program* program = tables_.add(packet) ? tables_.main_program() : nullptr;
      program != nullptr && !program->streams.empty()) {
    const std::optional<ts::Stream> video = program->video();
    pcr_pid_ = program->pcr_pid;
    has_tables_ = true;
    is_listed_ = video.has_value();
    // The tables may not name the codec of a video that the PES headers have shown.
    if (video || !codec_ || picture_at_ == kLongAgo) {
      const ts::Pid former = std::exchange(pid_, video.value_or(program->streams.front()).pid);
      has_lost_ |= former != pid_;
      codec_ = video ? video->video_codec() : std::nullopt;
    }
  }
  if (is_listed_ || !packet.starts_unit()) return;
  const std::optional<ts::PesStart> start = ts::pes_start(packet);
  if (!start || !start->dts) return;
  const LocalTime now = datagram_->added;
  const bool is_vacant = now > picture_at_ + kPidSilence;
  if (start->is_video() && (is_vacant || !codec_)) {
    if (std::exchange(pid_, packet.pid()) != pid_ || !codec_) codec_ = ts::VideoCodec::kOther;
  } else if (is_vacant && now > sender_since_ + kPidSilence && picture_at_ == kLongAgo) {
    pid_ = packet.pid();
    codec_.reset();
  }
}

void LegPictures::follow_counter(const ts::Packet& packet, std::uint64_t position) {
  auto& [counter, last] = counters_[packet.pid()];
  if (counter.add(packet) == ts::Counter::Step::kJump && counter.is_believed()) {
    datagram_->shown_loss = std::max(
        datagram_->shown_loss, packet.pid() == pid_ ? InputSink::kUnknownLoss : ts::kPacketBytes);
    datagram_->loss_after = std::max(datagram_->loss_after, last);
  }
  last = position;
}

void LegPictures::take_packet(const ts::Packet& packet, std::uint64_t position) {
  choose_pid(packet);
  if (lead_in_) lead_in_->add(packet);
  if (datagram_->added < sender_since_ + kLongestStart) start_.add(packet);
  if (follows_counters_) follow_counter(packet, position);
  if (packet.pid() == pcr_pid_ || packet.pid() == pid_) {
    if (const std::optional<ts::Ticks> pcr = packet.pcr()) pcr_ = pcr;
  }
  if (packet.pid() != pid_ || !packet.has_payload()) return;

  const std::optional<unsigned> before = std::exchange(counter_, packet.counter());
  datagram_->has_slipped |= before && (*before + 1) % 16 != counter_ && before != counter_;
  if (packet.starts_unit()) {
    // A muxer may send a packet twice.
    if (before == counter_ && !has_lost_ && !history_.empty() &&
        position == history_.back().position + ts::kPacketBytes &&
        history_.back().name.head + open_dts_ == head_hash(packet))
      return;
    begin_picture(packet, position, before && (*before + 1) % 16 == counter_);
  } else if (before && (*before + 1) % 16 != counter_ && before != counter_) {
    has_lost_ = true;
  }
  hasher_.add(packet);
}

void LegPictures::begin_picture(const ts::Packet& packet, std::uint64_t position, bool counts_on) {
  const bool follows_loss = std::exchange(has_lost_, false) || !counts_on;
  const std::uint64_t whole = hasher_.take() - open_dts_;
  if (!history_.empty() && !follows_loss) history_.back().name.whole = whole;

  const std::optional<ts::Ticks> dts = ts::pes_start(packet).value_or(ts::PesStart{}).dts;
  const std::optional<ts::Ticks> pcr = std::exchange(pcr_, std::nullopt);
  const std::optional<ts::LeadIn> lead_in = std::exchange(lead_in_, std::nullopt);
  const bool is_keyframe = !codec_ || packet.random_access() ||
                           (*codec_ != ts::VideoCodec::kOther && !packet.scrambled() &&
                            ts::may_start_keyframe(*codec_, packet));
  open_dts_ = dts.value_or(0);
  // A muxer whose counter and stamps both run straight on is the same, whatever the transport says.
  const bool runs_on = counts_on && dts && step_ > 0s && !history_.empty() &&
                       PictureName{.stamp = dts}.past(history_.back().name) == step_;
  if (opening_ && !runs_on) ++sender_;
  LegPicture picture{.number = history_.empty() ? 0 : history_.back().number + 1,
                     .position = position,
                     .arrived = datagram_->chunk.arrived,
                     .added = datagram_->added,
                     .name = {.head = head_hash(packet) - open_dts_,
                              .stamp = packet.scrambled() ? pcr : dts,
                              .is_rough = packet.scrambled()},
                     .is_keyframe = is_keyframe,
                     .pid = pid_,
                     .sender = sender_,
                     .opening = std::exchange(opening_, std::nullopt),
                     .opens_stream = lead_in && !lead_in->is_mid_stream() && is_keyframe &&
                                     (!is_under_way_ || !tables_.programs().empty()),
                     .follows_loss = follows_loss};
  note_round(picture);
  if (!history_.empty()) note_step(history_.back(), picture);
  picture_at_ = picture.added;
  if (is_keyframe || history_.empty()) keyframe_at_ = picture_at_;
  if (picture.opens_stream) opened_at_ = picture.arrived;
  note_landmark(picture);
  datagram_->start_hash = ts::hash_of(packet.bytes());
  datagram_->starts.push_back(picture.number);
  history_.push_back(picture);
  forget_old_pictures(history_);
}

void LegPictures::note_landmark(const LegPicture& picture) {
  const auto is_alike = [&picture](const LegPicture& any) {
    return any.name.head == picture.name.head;
  };
  const bool is_unique =
      picture.name.stamp ||
      std::ranges::none_of(history_ | std::views::reverse | std::views::take(kNearPictures),
                           is_alike);
  // Among such pictures raw UDP can lose some and still seem equal, so it is not merged.
  if (!is_unique && datagram_->chunk.may_hide_loss) {
    datagram_->has_slipped = true;
    in_doubt_until_ = picture.added + kMostLegLag;
  }
  datagram_->is_landmark |= is_unique && picture.added >= in_doubt_until_;
}

void LegPictures::note_round(LegPicture& picture) {
  if (picture.opening || picture.name.past(history_.back().name).value_or(0s) < 0s) {
    const PictureName last = std::exchange(round_, picture.name);
    picture.is_in_loop = !picture.opening && last.head == round_.head && last.stamp == round_.stamp;
  } else {
    picture.is_in_loop = history_.back().is_in_loop;
  }
}

void LegPictures::note_step(const LegPicture& before, const LegPicture& picture) {
  const Duration elapsed = picture.arrived - before.arrived;
  std::optional<Duration> step = picture.opening ? std::nullopt : picture.name.past(before.name);
  if (step > elapsed + kMostAhead) step.reset();
  std::optional<Duration> last_step = std::exchange(step_, step);
  // Two fields may share a stamp, and the step after them is then the usual one.
  if (last_step == 0s) last_step = period_ > 0s ? std::optional(period_) : std::nullopt;
  if (!picture.follows_loss && step.value_or(elapsed) > 0s) period_ = step.value_or(elapsed);
  // Raw UDP can lose a multiple of 16 packets, and leave no sign but a longer step.
  if (step && last_step && *step > std::chrono::abs(*last_step) * 3 / 2) {
    history_.back().name.whole.reset();
    datagram_->may_have_slipped_earlier |= !std::exchange(datagram_->has_slipped, true);
  }
}

}  // namespace lockstep::io
