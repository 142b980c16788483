#include "core/hls/description.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// A sequence header comes before the picture, with at most an encoder's remarks ahead of it.
constexpr size_t kMostPacketsRead = 32;
constexpr std::chrono::seconds kLagRemembered = 10s;
/// The standard lets no data wait longer in a decoder, so more is a jump of the time stamps.
constexpr ts::Ticks kLongestLag = ts::kTicksPerSecond;
/// Players read a multivariant playlist once, perhaps in a break that has no captions.
constexpr Duration kCaptionsRemembered = 10min;
constexpr ts::Ticks kLongestPicture = ts::kTicksPerSecond;

FeedDescription::Track track_of(ts::AudioCodec codec) {
  using enum ts::AudioCodec;
  switch (codec) {
    case kMpeg:
      return {"MPEG audio", "mp4a.6B"};
    case kAac:
      return {"AAC", "mp4a.40.2"};
    case kAacLatm:
      return {"AAC in LATM", "mp4a.40.2"};
    case kAacRaw:
      return {"AAC without ADTS", "mp4a.40.2"};
    case kMpegH:
      return {"MPEG-H", "mhm1"};
    case kAc3:
      return {"AC-3", "ac-3"};
    case kEac3:
      return {"E-AC-3", "ec-3"};
    case kAc4:
      return {"AC-4", "ac-4"};
    case kDts:
      return {"DTS", "dtsc"};
    case kOpus:
      return {"Opus", "Opus"};
    case kSmpte302:
      break;
  }
  return {"SMPTE 302M", ""};
}

/// The start of the elementary stream of `pid`, with any headers that the opening supplies.
Bytes front_of(const Frame& frame, ts::Pid pid) {
  Bytes front;
  for (ByteView packets : {ByteView(frame.opening), ByteView(frame.bytes)}) {
    for (; packets.size() >= ts::kPacketBytes && front.size() < kMostPacketsRead * ts::kPacketBytes;
         packets = packets.subspan(ts::kPacketBytes)) {
      const ts::Packet packet(packets);
      if (packet.pid() != pid || packet.scrambled()) continue;
      const std::optional<ts::PesStart> start = ts::pes_start(packet);
      Writer(front).raw(start ? start->data : packet.payload());
    }
  }
  return front;
}

}  // namespace

void Describer::add(const Frame& frame) {
  if (frame.bytes.size() < ts::kPacketBytes) return;
  if (std::exchange(last_number_, frame.number) + 1 != frame.number || frame.traits.discontinuity ||
      frame.traits.is_flawed()) {
    picture_dts_ = sound_pts_ = std::nullopt;
  }
  if (!frame.opening.empty()) read_opening(frame);
  known_.on_slate_for = is_slate(frame)
                            ? std::optional(known_.on_slate_for.value_or(0s) + frame.traits.span)
                            : std::nullopt;
  const ts::Packet first(frame.bytes);
  if (const auto start = ts::pes_start(first); start && start->dts) {
    known_.stamps_lead =
        ts::ticks_between((date_of(frame) / 1ms) * (ts::kTicksPerSecond / 1000), *start->dts);
    if (video_ && first.pid() == video_->pid) count_picture(*start, frame.traits.keyframe);
  }
  if (video_) read_captions(frame, video_->pid);
  if (frame.traits.keyframe) known_.has_intra_refresh = frame.traits.intra_refresh;

  size_t video_bytes = 0;
  ts::for_each_packet(frame.bytes, [&](const ts::Packet& packet) {
    if (video_ && packet.pid() == video_->pid) video_bytes += packet.payload().size();
    if (sound_ && packet.pid() == sound_->pid) read_sound(packet);
  });
  note_sound_lag(frame);
  if (const std::optional<Marks> marks = marks_of(frame)) meter_.add(frame, *marks, video_bytes);
}

void Describer::read_opening(const Frame& frame) {
  ts::Tables tables;
  ts::for_each_packet(frame.opening, [&](const ts::Packet& packet) { tables.add(packet); });
  const ts::Program* program = tables.main_program();
  if (program == nullptr) return;

  const std::optional<ts::Stream> sound = usual_sound_of(*program);
  known_.sound_tracks = sound_tracks_of(tables);
  if (sound != sound_ || (sound && sound_ && sound->audio_codec != sound_->audio_codec)) {
    known_.sound = sound ? track_of(sound->audio_codec) : FeedDescription::Track{};
    sound_ = sound;
    sound_pts_.reset();
    lags_.clear();
  }
  if (std::exchange(video_, program->video()) != video_) known_.format.reset();
  known_.video = {};
  if (video_) {
    const ts::VideoCodec codec = video_->video_codec().value_or(ts::VideoCodec::kOther);
    if (auto format = VideoFormat::read(codec, front_of(frame, video_->pid)))
      known_.format = std::move(format);
    known_.video = {name_of(codec), known_.format ? known_.format->codec : ""};
  }
  meter_.set_video(known_.format);
}

void Describer::count_picture(const ts::PesStart& start, bool keyframe) {
  const ts::Ticks dts = start.dts.value_or(0);
  if (keyframe) reordering_ = ts::ticks_between(dts, start.pts.value_or(dts));
  const ts::Ticks step = ts::ticks_between(std::exchange(picture_dts_, dts).value_or(dts), dts);
  if (step <= 0 || step > kLongestPicture) return;
  counted_ticks_ += step;
  ++counted_pictures_;
  if (counted_ticks_ < ts::kTicksPerSecond / 2) return;
  known_.frame_rate =
      static_cast<double>(std::exchange(counted_pictures_, 0) * ts::kTicksPerSecond) /
      static_cast<double>(std::exchange(counted_ticks_, 0));
}

// ATSC A/53's user data is the same in MPEG-2, H.264 and HEVC.
void Describer::read_captions(const Frame& frame, ts::Pid video) {
  constexpr std::string_view kMark = "GA94\3";
  const Milliseconds date = date_of(frame);
  std::erase_if(captions_,
                [&](const auto& seen) { return abs(date - seen.second) > kCaptionsRemembered; });
  const Bytes front = front_of(frame, video);
  const size_t at = text_of(front).find(kMark);
  if (at == std::string_view::npos || front.size() < at + kMark.size() + 2) return;
  ByteView rest = ByteView(front).subspan(at + kMark.size() + 2);
  for (unsigned count = front[at + kMark.size()] & 0x1fU; count > 0 && rest.size() >= 3; --count) {
    // A flag that it is valid, and its type. Many encoders pad a second field that they never use.
    const unsigned kind = rest[0] & 7U;
    if (kind == 4) captions_["CC1"] = date;
    if (kind == 5 && (rest[1] & 0x7fU) >= 0x10) captions_["CC3"] = date;
    if (kind == 7) captions_["SERVICE1"] = date;
    rest = rest.subspan(3);
  }
}

void Describer::read_sound(const ts::Packet& packet) {
  if (const std::optional<ts::PesStart> start = ts::pes_start(packet)) {
    sound_pts_ = start->pts;
    // The headers of ADTS and of MPEG audio start alike, and the layer tells them apart.
    const ByteView head = start->data;
    if (head.size() >= 3 && head[0] == 0xff && head[1] >= 0xe0 && sound_) {
      const unsigned layer = 4 - ((head[1] >> 1U) & 3U);
      if (sound_->audio_codec == ts::AudioCodec::kAac)
        known_.sound.codec = fmt::format("mp4a.40.{}", 1 + (head[2] >> 6U));
      if (sound_->audio_codec == ts::AudioCodec::kMpeg && layer == 2)
        known_.sound = {"MP2", "mp4a.40.33"};
      if (sound_->audio_codec == ts::AudioCodec::kMpeg && layer == 3)
        known_.sound = {"MP3", "mp4a.40.34"};
    }
  }
  if (!earliest_sound_ && packet.has_payload()) earliest_sound_ = sound_pts_;
}

/// A player can use a PES packet only once all of it has come.
void Describer::note_sound_lag(const Frame& frame) {
  const auto second = std::chrono::floor<std::chrono::seconds>(date_of(frame));
  while (!lags_.empty() && abs(second - lags_.front().second) > kLagRemembered) lags_.pop_front();
  const std::optional<ts::Ticks> sound = std::exchange(earliest_sound_, std::nullopt);
  if (!sound || !picture_dts_) return;
  const ts::Ticks lag = ts::ticks_between(*sound, *picture_dts_ + reordering_);
  if (lag > kLongestLag) return;
  if (lags_.empty() || second > lags_.back().second) lags_.push_back({second});
  lags_.back().most = std::max(lags_.back().most, lag);
}

FeedDescription Describer::description() const {
  FeedDescription description = known_;
  description.rates = meter_.rates();
  for (const auto& [channel, seen] : captions_) description.captions.push_back(channel);
  for (const Lag& lag : lags_) {
    description.sound_lag = std::max(description.sound_lag, ts::to_duration(lag.most));
  }
  // The header's rate is exact, and counts two fields as one picture. But some encoders put their
  // clock's rate there.
  const double stated = known_.format ? known_.format->frame_rate : 0;
  const double measured = known_.frame_rate;
  if (stated > 0 && stated <= (measured > 0 ? 1.3 * measured : 120))
    description.frame_rate = stated;
  return description;
}

}  // namespace lockstep
