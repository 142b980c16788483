#include "core/input/slate.h"

#include <algorithm>
#include <ranges>
#include <stdexcept>

#include "core/ts/aligner.h"
#include "core/ts/keyframe_finder.h"

namespace lockstep::io {
namespace {

using Packets = std::span<const ts::Packet>;

/// Edges would take longer pauses for stalls of the feed that went before.
constexpr ts::Ticks kLongestStep = ts::kTicksPerSecond / 5;
constexpr ts::Ticks kShortestStep = ts::kTicksPerSecond / 1000;
/// A clip of one picture shows no rate.
constexpr ts::Ticks kStepOfStill = ts::kTicksPerSecond / 25;
/// From the PCR to the DTS, as ffmpeg has it. A clip's own PCRs need not span one round.
constexpr ts::Ticks kDtsLead = ts::kTicksPerSecond * 7 / 10;

ts::PesStart head_of(const ts::Packet& packet) {
  return ts::pes_start(packet).value_or(ts::PesStart{});
}

ts::Program program_in(Packets packets, Bytes& its_tables) {
  ts::Tables tables;
  for (const ts::Packet& packet : packets) tables.add(packet);
  const ts::Program* program = tables.main_program();
  if (program == nullptr || !program->video()) throw std::runtime_error("it has no video");
  if (tables.programs().size() > 1) throw std::runtime_error("it has more than one program");
  unsigned counter = 0;
  ts::append_section(its_tables, ts::kPatPid, counter, tables.pat_of(*program));
  ts::append_section(its_tables, program->pmt_pid, counter, program->pmt);
  return *program;
}

bool is_keyframe(Packets picture, ts::VideoCodec codec) {
  ts::KeyframeFinder finder(codec, picture.front().random_access());
  for (const ts::Packet& packet : picture) {
    if (packet.pid() == picture.front().pid()) finder.add(packet);
  }
  return finder.keyframe() && !finder.lacks_headers();
}

/// From the first keyframe to the last picture that is whole.
std::vector<Packets> pictures_in(Packets packets, const ts::Stream& video) {
  const auto begins_picture = [&video](const ts::Packet& packet) {
    return packet.pid() == video.pid && head_of(packet).dts;
  };
  std::vector<Packets> pictures;
  for (auto at = std::ranges::find_if(packets, begins_picture); at != packets.end();) {
    const Packets picture(at, std::find_if(at + 1, packets.end(), begins_picture));
    if (!pictures.empty() || is_keyframe(picture, video.video_codec().value()))
      pictures.push_back(picture);
    at += std::ssize(picture);
  }
  if (pictures.empty()) throw std::runtime_error("it has no keyframe that a decoder can start at");
  if (pictures.size() > 1 && packets.back().pid() == video.pid && !packets.back().padded())
    pictures.pop_back();
  return pictures;
}

void time_pictures(std::span<const Packets> pictures, SlateClip& clip) {
  const ts::PesStart first = head_of(pictures.front().front());
  clip.first_dts = first.dts.value();
  clip.pictures.emplace_back();
  ts::Ticks step = kStepOfStill;
  for (const Packets picture : pictures.subspan(1)) {
    const ts::PesStart head = head_of(picture.front());
    const ts::Ticks at = ts::ticks_between(clip.first_dts, head.dts.value());
    step = at - clip.pictures.back().at;
    if (step < kShortestStep) throw std::runtime_error("its time stamps stand still or go back");
    if (step > kLongestStep) throw std::runtime_error("it has under 5 pictures a second");
    clip.pictures.push_back({.at = at});
    clip.length =
        std::max({clip.length, at, ts::ticks_between(first.pts.value(), head.pts.value())});
  }
  clip.length += step;
}

/// The packets of the PES packets beside the video that lack their start, or may outlast a round
/// and so overlap the next. Only the following one shows where one ends.
std::vector<bool> overhang_in(Packets packets, ts::Pid video, ts::Ticks length) {
  struct Track {
    ts::Ticks first_stamp;
    size_t begin;
    size_t end;
  };
  std::map<ts::Pid, Track> tracks;
  for (size_t place = 0; place < packets.size(); ++place) {
    const std::optional<ts::Ticks> stamp = head_of(packets[place]).dts;
    if (!stamp || packets[place].pid() == video) continue;
    Track& track = tracks.emplace(packets[place].pid(), Track{*stamp, place, place}).first->second;
    if (ts::ticks_between(track.first_stamp, *stamp) <= length) track.end = place;
  }
  std::vector<bool> overhang(packets.size());
  for (size_t place = 0; place < packets.size(); ++place) {
    if (const auto track = tracks.find(packets[place].pid()); track != tracks.end())
      overhang[place] = place < track->second.begin || place >= track->second.end;
  }
  return overhang;
}

void put_big_endian(MutableBytes field, std::uint64_t value) {
  for (std::uint8_t& byte : std::views::reverse(field)) {
    byte = value & 0xffU;
    value >>= 8U;
  }
}

void put_pcr(MutableBytes packet, ts::Ticks pcr) {
  const auto ticks = static_cast<std::uint64_t>(ts::wrapped(pcr));
  put_big_endian(packet.subspan(6, 6), ((ticks / 300) << 15U) | 0x7e00U | (ticks % 300));
}

void put_stamp(MutableBytes field, ts::Ticks ticks) {
  const auto stamp = static_cast<std::uint64_t>(ts::wrapped(ticks) / 300);
  field[0] = (field[0] & 0xf1U) | ((stamp >> 29U) & 0x0eU);
  put_big_endian(field.subspan(1, 2), (stamp >> 14U) | 1U);
  put_big_endian(field.subspan(3, 2), (stamp << 1U) | 1U);
}

void delay_stamps(MutableBytes packet, ts::Ticks later) {
  constexpr size_t kPtsAt = 9;
  constexpr size_t kDtsAt = 14;
  constexpr size_t kDtsEnd = 19;
  const ts::PesStart head = head_of(ts::Packet(packet));
  const MutableBytes pes = packet.last(ts::Packet(packet).payload().size());
  if (head.pts && pes.size() >= kDtsAt) put_stamp(pes.subspan(kPtsAt), *head.pts + later);
  if (head.dts && pes.size() >= kDtsEnd && (pes[7] & 0x40U) != 0)
    put_stamp(pes.subspan(kDtsAt), *head.dts + later);
}

}  // namespace

SlateClip SlateClip::of(ByteView file) {
  Bytes aligned;
  ts::Aligner([&aligned](ByteView run) { aligned.insert(aligned.end(), run.begin(), run.end()); },
              [](ByteView /*junk*/) {})
      .add(file);
  std::vector<ts::Packet> packets;
  ts::for_each_packet(aligned, [&packets](const ts::Packet& packet) {
    if (packet.pid() != ts::kNullPid) packets.push_back(packet);
  });
  if (packets.empty()) throw std::runtime_error("it is not MPEG-TS");

  SlateClip clip;
  const ts::Stream video = program_in(packets, clip.tables).video().value();
  const std::vector<Packets> pictures = pictures_in(packets, video);
  time_pictures(pictures, clip);
  const std::vector<bool> overhang = overhang_in(
      {pictures.front().data(), std::to_address(pictures.back().end())}, video.pid, clip.length);
  for (size_t index = 0, place = 0; index < pictures.size(); ++index) {
    clip.pictures[index].keyframe = is_keyframe(pictures[index], video.video_codec().value());
    Bytes& kept = clip.pictures[index].packets;
    for (const ts::Packet& packet : pictures[index]) {
      if (!overhang[place++]) kept.insert(kept.end(), packet.bytes().begin(), packet.bytes().end());
    }
  }
  return clip;
}

LocalTime SlatePlayer::next_capture() const {
  if (counters_.empty()) return start_ - 1us;
  return start_ + ts::to_duration(played_ + clip_->pictures[next_].at);
}

SlatePlayer::Played SlatePlayer::take() {
  const SlateClip::Picture& picture = clip_->pictures[next_];
  const bool ends_round = next_ + 1 == clip_->pictures.size();
  const ts::Ticks end = ends_round ? clip_->length : clip_->pictures[next_ + 1].at;
  Played played{.capture = next_capture(), .traits = {.span = ts::to_duration(end - picture.at)}};
  if (counters_.empty()) {
    append(played.bytes, clip_->tables, 0, 0);
    return played;
  }
  played.traits.keyframe = picture.keyframe;
  played.traits.discontinuity = played_ == 0 && next_ == 0;
  append(played.bytes, picture.packets, picture.at, end);
  next_ = ends_round ? 0 : next_ + 1;
  if (ends_round) {
    played_ += clip_->length;
    append(played.bytes, clip_->tables, 0, 0);
  }
  return played;
}

void SlatePlayer::append(Bytes& out, ByteView packets, ts::Ticks from, ts::Ticks to) {
  std::int64_t done = 0;
  ts::for_each_packet(packets, [&](const ts::Packet& packet) {
    out.insert(out.end(), packet.bytes().begin(), packet.bytes().end());
    const MutableBytes copy = MutableBytes(out).last(ts::kPacketBytes);
    unsigned& count = counters_[packet.pid()];
    count += packet.has_payload() ? 1 : 0;
    copy[3] = (copy[3] & 0xf0U) | ((count + 15) % 16);
    const ts::Ticks at = from + ((to - from) * done / std::ssize(packets));
    if (packet.pcr()) put_pcr(copy, clip_->first_dts + played_ + at - kDtsLead);
    delay_stamps(copy, played_);
    done += std::ssize(copy);
  });
}

}  // namespace lockstep::io
