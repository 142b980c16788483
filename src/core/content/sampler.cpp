#include "core/content/sampler.h"

#include <algorithm>

#include "core/base/frame.h"

namespace lockstep {
namespace {

/// Muxers send sound in lumps of up to 0.7 s.
constexpr Duration kSoundLength = 1500ms;
constexpr Duration kLongestWaitForPicture = 11s;
constexpr size_t kMostSounds = 16;
constexpr size_t kMostSoundBytes = size_t{512} << 10U;

bool can_be_judged(const ts::Stream& stream) {
  using enum ts::AudioCodec;
  constexpr std::array kWithoutDecoder{kAacRaw, kMpegH, kAc4};
  return stream.is_audio && !stream.may_rest &&
         std::ranges::count(kWithoutDecoder, stream.audio_codec) == 0;
}

void extend(Bytes& bytes, ByteView more) { bytes.insert(bytes.end(), more.begin(), more.end()); }

}  // namespace

void ContentSampler::add(LocalTime now, ByteView bytes) {
  if (!draft_) return;
  // A pause of the whole input is no silence of its sound.
  if (now > std::exchange(now_, now) + (kSoundLength / 3)) note_break();
  aligner_.add(bytes);
}

void ContentSampler::note_break() {
  aligner_.reset();
  if (draft_) draft_ = Draft{};
}

void ContentSampler::follow_tables() {
  Draft& draft = *draft_;
  draft = {.tables = std::move(draft.tables)};
  const ts::Program* program = draft.tables.main_program();
  if (program == nullptr) return;
  draft.begun_at = now_;
  draft.video = program->video();
  for (const ts::Stream& stream : program->streams) {
    if (can_be_judged(stream) && draft.sounds.size() < kMostSounds) draft.sounds[stream.pid] = {};
  }
}

void ContentSampler::take_packet(const ts::Packet& packet) {
  Draft& draft = *draft_;
  if (packet.has_error()) return;
  if (draft.tables.add(packet)) follow_tables();
  if (draft.video && packet.pid() == draft.video->pid) return take_video(packet);
  const auto found = draft.sounds.find(packet.pid());
  if (found == draft.sounds.end()) return;
  Sound& sound = found->second;
  sound.has_come = true;
  if (packet.scrambled() || sound.packets.size() > kMostSoundBytes) return;
  if (packet.starts_unit()) sound.whole = sound.packets.size();
  if (packet.starts_unit() || !sound.packets.empty()) extend(sound.packets, packet.bytes());
}

void ContentSampler::take_video(const ts::Packet& packet) {
  Draft& draft = *draft_;
  if (draft.whole_pictures == ContentSample::kPictures) return;
  if (packet.scrambled() || draft.pictures.size() > kMaxFrameBytes) return draft.video.reset();
  std::optional<ts::KeyframeFinder>& finder = draft.finder;
  if (packet.starts_unit()) {
    if (finder && finder->keyframe() && !finder->lacks_headers() && !finder->is_intra_refresh()) {
      if (++draft.whole_pictures == ContentSample::kPictures) return;
    } else {
      finder.emplace(draft.video->video_codec().value(), packet.random_access());
      draft.pictures.clear();
    }
  }
  if (!finder || !finder->may_be_keyframe()) return;
  if (draft.whole_pictures == 0) finder->add(packet);
  extend(draft.pictures, packet.bytes());
}

std::optional<ContentSample> ContentSampler::poll() {
  if (!draft_) {
    draft_ = Draft{};
    aligner_.reset();
  }
  const Draft& draft = *draft_;
  const bool has_pictures = draft.whole_pictures == ContentSample::kPictures;
  const Duration length = draft.video && !has_pictures ? kLongestWaitForPicture : kSoundLength;
  if (now_ - length < draft.begun_at) return std::nullopt;

  ContentSample sample{.taken_at = now_, .is_slate = is_slate_};
  const ts::Program& program = *draft.tables.main_program();
  unsigned counter = 0;
  ts::append_section(sample.bytes, ts::kPatPid, counter, draft.tables.pat_of(program));
  ts::append_section(sample.bytes, program.pmt_pid, counter, program.pmt);
  if (has_pictures) {
    sample.video = draft.video->pid;
    extend(sample.bytes, draft.pictures);
  }
  for (const auto& [pid, sound] : draft.sounds) {
    if (!sound.has_come) sample.absent_sounds.push_back(pid);
    if (sound.whole == 0) continue;
    sample.sounds.push_back(pid);
    extend(sample.bytes, ByteView(sound.packets).first(sound.whole));
  }
  draft_.reset();
  return sample;
}

}  // namespace lockstep
