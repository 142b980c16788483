#include "core/input/leg_pictures.h"

#include <algorithm>
#include <utility>

#include "core/ts/keyframe_finder.h"

namespace lockstep::io {
namespace {

using Link = Ledger::Link;

/// A PID that the tables do not vouch for gives up its role after so long.
constexpr Duration kPidSilence = 1s;
/// The standard's limit. After a longer silence the last PCR says nothing of the next picture.
constexpr Duration kLongestPcrStep = 100ms;

}  // namespace

Datagram LegPictures::add(LocalTime now, Chunk chunk, bool has_rivals) {
  follows_counters_ = has_rivals && chunk.may_hide_loss;
  if (chunk.join == Join::kNewSender || !follows_counters_) counters_.clear();
  if (chunk.join == Join::kNewSender) {
    // The PID stays until another shows, since a second sender of one stream begins anywhere.
    tables_ = {};
    if (codec_) tables_.assume_on_air(pid_);
    is_listed_ = false;
    picture_at_ = kLongAgo;
    sender_since_ = kNever;
  }
  if (chunk.join == Join::kNewSender || chunk.join == Join::kRenumbered) {
    lead_in_.emplace(chunk.under_way);
    is_under_way_ = chunk.under_way;
    link_ = Link::kNewSender;
  }
  if (chunk.join != Join::kFollows || chunk.lost > 0) {
    if (aligner_.held_bytes() > 0) aligner_.reset();
    link_ = std::max(link_, Link::kAfterLoss);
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
  return datagram;
}

bool LegPictures::has_several_programs() const {
  return std::ranges::count_if(tables_.programs(),
                               [](const ts::Program& one) { return !one.pmt.empty(); }) > 1;
}

void LegPictures::take_packets(ByteView packets) {
  if (aligner_.gap().bytes > 0) link_ = std::max(link_, Link::kAfterLoss);
  std::uint64_t position = position_ - aligner_.bytes_from_run();
  ts::for_each_packet(packets, [&](const ts::Packet& packet) {
    if (packet.pid() != ts::kNullPid && !packet.has_error()) take_packet(packet, position);
    position += ts::kPacketBytes;
  });
}

void LegPictures::choose_pid(const ts::Packet& packet) {
  if (const ts::Program* program = tables_.add(packet) ? tables_.main_program() : nullptr;
      program != nullptr && !program->streams.empty()) {
    const std::optional<ts::Stream> video = program->video();
    pcr_pid_ = program->pcr_pid;
    is_listed_ = video.has_value();
    // The tables may not name the codec of a video that the PES headers have shown.
    if (video || !codec_ || picture_at_ == kLongAgo) {
      // Another program's pictures did not show where the leg is in this one's.
      const ts::Pid former = std::exchange(pid_, video.value_or(program->streams.front()).pid);
      if (former != pid_ && open_) link_ = std::max(link_, Link::kNewSender);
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
  if (follows_counters_) follow_counter(packet, position);
  if (packet.pid() == pcr_pid_ || packet.pid() == pid_) {
    if (const std::optional<ts::Ticks> pcr = packet.pcr()) pcr_ = pcr;
  }
  if (packet.pid() != pid_ || !packet.has_payload()) return;

  const std::optional<unsigned> before = std::exchange(counter_, packet.counter());
  datagram_->has_slipped |= before && (*before + 1) % 16 != counter_ && before != counter_;
  if (packet.starts_unit()) {
    // A muxer may send a packet twice.
    if (before == counter_ && link_ == Link::kFollows && open_ &&
        open_->id.head == head_hash(packet) && position == open_position_ + ts::kPacketBytes)
      return;
    counts_on_ = before && (*before + 1) % 16 == counter_;
    // Where there are several programs, one may break while the transport loses nothing.
    if (!counts_on_ && !has_several_programs()) link_ = std::max(link_, Link::kAfterLoss);
    begin_picture(packet, position);
  } else if (before && (*before + 1) % 16 != counter_ && before != counter_) {
    is_broken_ = true;
    if (!has_several_programs()) link_ = std::max(link_, Link::kAfterLoss);
  }
  hasher_.add(packet);
}

void LegPictures::begin_picture(const ts::Packet& packet, std::uint64_t position) {
  const std::uint64_t hash = hasher_.take();
  if (open_) {
    open_->is_open = false;
    open_->id.whole = link_ == Link::kFollows && counts_on_ && !is_broken_;
    open_->id.picture = hash;
    // Two muxers differ in the first packet's counter or PCR, or in the frame's length.
    open_->id.bytes += hash + (position - open_position_);
    ledger_.add(*open_);
  }

  const bool keyframe = !codec_ || packet.random_access() ||
                        (*codec_ != ts::VideoCodec::kOther && !packet.scrambled() &&
                         ts::may_start_keyframe(*codec_, packet));
  if (const std::optional<ts::LeadIn> lead_in = std::exchange(lead_in_, std::nullopt);
      lead_in && !lead_in->is_mid_stream() && keyframe &&
      (!is_under_way_ || !tables_.programs().empty()))
    link_ = Link::kNewStream;
  const std::optional<ts::Ticks> pcr = std::exchange(pcr_, std::nullopt);
  open_ = {
      .number = open_ ? open_->number + 1 : 0,
      .time = datagram_->chunk.arrived,
      .id = {.head = head_hash(packet),
             .bytes = ts::hash_of(packet.bytes()),
             .stamp = packet.scrambled() ? pcr : ts::pes_start(packet).value_or(ts::PesStart{}).dts,
             .keyframe = keyframe},
      .link = std::exchange(link_, Link::kFollows),
      .is_open = true};
  open_position_ = position;
  is_broken_ = false;
  ledger_.add(*open_);
  datagram_->starts.push_back({open_->number, position});

  const Ledger::Entry& added = ledger_.entries().back();
  if (const Ledger::Entry* before = ledger_.find(added.number - 1);
      before != nullptr && before->id.whole && added.hole > 0s && !added.is_seam) {
    // It may have lost a multiple of 16 packets, and would then pass for another encoder's.
    Ledger::Picture doubted = *before;
    doubted.id.whole = false;
    ledger_.add(doubted);
  }
  if (added.link == Link::kFollows && !added.is_seam && added.step > 0s) period_ = *added.step;
  if (added.hole > 0s && added.hole < Ledger::kMostLag)
    datagram_->may_have_slipped_earlier |= !std::exchange(datagram_->has_slipped, true);
  picture_at_ = datagram_->added;
  if (packet.scrambled() || !added.id.stamp) unstamped_at_ = picture_at_;
  if (keyframe) keyframe_at_ = picture_at_;
}

}  // namespace lockstep::io
