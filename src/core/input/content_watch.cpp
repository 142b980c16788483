#include "core/input/content_watch.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>

#include "core/ts/splice_cue.h"

namespace lockstep::io {
namespace {

/// Longer than a new PAT waits for its PMTs, so that one change is told as one.
constexpr Duration kReviewEvery = 1s;
/// Long enough for an operator who has looked away.
constexpr Duration kAlarmFor = 5min;
constexpr Duration kRepeatedWithin = 10s;
constexpr size_t kMostStreams = 256;
constexpr size_t kMostNamed = 8;

constexpr std::uint8_t kLanguageTag = 0x0a;
constexpr std::uint8_t kTeletextTag = 0x56;
constexpr std::uint8_t kSubtitlingTag = 0x59;

/// In the order of ts::AudioCodec.
constexpr std::array<std::string_view, 11> kAudioNames{"MPEG audio", "AAC",  "AAC LATM",  "raw AAC",
                                                       "MPEG-H",     "AC-3", "E-AC-3",    "AC-4",
                                                       "DTS",        "Opus", "SMPTE 302M"};
static_assert(kAudioNames.size() == static_cast<size_t>(ts::AudioCodec::kSmpte302) + 1);

std::string codec_of(const ts::Stream& stream, const ts::ProgramMap::Entry& entry) {
  if (const auto video = stream.video_codec()) return std::string(name_of(*video));
  if (stream.is_audio) return std::string(kAudioNames.at(static_cast<size_t>(stream.audio_codec)));
  if (stream.type == ts::kScte35Type) return "SCTE-35";
  for (const ByteView descriptor : entry.descriptors) {
    if (descriptor[0] == kTeletextTag) return "teletext";
    if (descriptor[0] == kSubtitlingTag) return "DVB subtitles";
  }
  return fmt::format("type {:#04x}", stream.type);
}

std::string language_of(const ts::ProgramMap::Entry& entry) {
  std::vector<std::string> codes;
  for (const ByteView descriptor : entry.descriptors) {
    const std::uint8_t tag = descriptor[0];
    const size_t step = tag == kLanguageTag     ? 4
                        : tag == kTeletextTag   ? 5
                        : tag == kSubtitlingTag ? 8
                                                : 0;
    for (size_t at = 2; step > 0 && at + step <= descriptor.size(); at += step) {
      std::string code(text_of(descriptor.subspan(at, 3)));
      std::ranges::replace_if(
          code, [](unsigned char letter) { return std::isalpha(letter) == 0; }, '?');
      if (std::ranges::count(codes, code) == 0) codes.push_back(std::move(code));
    }
  }
  return fmt::to_string(fmt::join(codes, "+"));
}

/// Such as "lost PID 258 (AAC, spa)". Empty if they are alike.
std::string difference(const std::set<std::string>& before, const std::set<std::string>& after) {
  std::vector<std::string> parts;
  for (const auto& [verb, one, other] :
       {std::tuple{"lost", &before, &after}, {"gained", &after, &before}}) {
    std::vector<std::string> lines;
    std::ranges::set_difference(*one, *other, std::back_inserter(lines));
    if (lines.size() > kMostNamed) lines = {fmt::format("{} streams", lines.size())};
    if (!lines.empty()) parts.push_back(fmt::format("{} {}", verb, fmt::join(lines, ", ")));
  }
  return fmt::to_string(fmt::join(parts, "; and "));
}

}  // namespace

void ContentWatch::Tap::handle_bytes(LocalTime now, LocalTime arrived, ByteView bytes,
                                     Duration doubt) {
  next_.handle_bytes(now, arrived, bytes, doubt);
  watch_.now_ = now;
  if (!watch_.slate_) watch_.sampler_.add(now, bytes);
  if (!watch_.is_on_slate_) watch_.aligner_.add(bytes);
}

void ContentWatch::Tap::handle_restart(LocalTime now, InputSender sender) {
  next_.handle_restart(now, sender);
  watch_.aligner_.reset();
  watch_.is_on_slate_ = sender.is_slate;
  if (watch_.slate_) return;
  watch_.sampler_.note_break();
  watch_.sampler_.note_slate(sender.is_slate);
}

void ContentWatch::show_slate(LocalTime now, const std::shared_ptr<const SlateClip>& clip) {
  if (clip != clip_) {
    clip_ = clip;
    slate_ = clip ? std::optional(SlatePlayer(clip, now)) : std::nullopt;
    sampler_.note_break();
    sampler_.note_slate(clip || is_on_slate_);
  }
  if (slate_ && now > slate_->next_capture() + kReviewEvery) slate_->resume_at(now);
  while (slate_ && slate_->next_capture() <= now) sampler_.add(now, slate_->take().bytes);
}

void ContentWatch::take_packet(const ts::Packet& packet) {
  if (packet.has_error()) return;
  ++packets_[packet.pid()];
  if (tables_.add(packet)) follow_tables();
  if (const auto cues = cues_.find(packet.pid()); cues != cues_.end()) {
    for (Bytes& section : cues->second.sections.add(packet))
      take_cue(cues->first, cues->second, std::move(section));
  }
}

void ContentWatch::follow_tables() {
  std::map<ts::Pid, CarriedStream> listed;
  std::map<ts::Pid, Cues> cues;
  for (const ts::Program& program : tables_.programs()) {
    const std::optional<ts::ProgramMap> map = ts::ProgramMap::of(program.pmt);
    for (size_t index = 0; map && index < map->entries.size() && listed.size() < kMostStreams;
         ++index) {
      const ts::ProgramMap::Entry& entry = map->entries[index];
      const CarriedStream stream{entry.pid, codec_of(program.streams[index], entry),
                                 language_of(entry)};
      if (listed.emplace(entry.pid, stream).second && entry.type == ts::kScte35Type)
        cues[entry.pid] = std::move(cues_[entry.pid]);
    }
  }
  cues_ = std::move(cues);
  // A new PAT says nothing of the streams until a PMT follows it.
  if (tables_.main_program() == nullptr) return;
  streams_.clear();
  for (auto& [pid, stream] : listed) streams_.push_back(std::move(stream));
}

void ContentWatch::take_cue(ts::Pid pid, Cues& cues, Bytes section) {
  const std::optional<ts::SpliceCue> cue = ts::read_splice_cue(section);
  const bool is_repeat = section == cues.last && now_ < cues.last_at + kRepeatedWithin;
  if (!cue || is_repeat || !cue_lines_.allow(now_)) return;
  events_.report({.name = "scte35",
                  .message = fmt::format("SCTE-35 on PID {}: {}", pid, cue->text),
                  .fields = {{"pid", std::uint64_t{pid}},
                             {"command", std::string(cue->command)},
                             {"section", fmt::format("{:02x}", fmt::join(section, ""))}}});
  cues.last = std::move(section);
  cues.last_at = now_;
}

void ContentWatch::review(LocalTime now, const std::function<bool()>& is_on_air) {
  if (now < reviewed_at_ + kReviewEvery) return;
  const double seconds = to_seconds(now - std::exchange(reviewed_at_, now));
  for (CarriedStream& stream : streams_)
    stream.bits_per_second = 8.0 * ts::kPacketBytes * packets_[stream.pid] / seconds;
  std::ranges::fill(packets_, 0);
  const bool was_on_air = std::exchange(was_on_air_, is_on_air());
  note_listing(now, was_on_air && was_on_air_);
  if (!was_on_air_ || listing_ == before_change_) alarm_until_ = kLongAgo;
  trouble_.reset();
  if (now < alarm_until_) trouble_ = "the input has " + difference(before_change_, listing_);
}

void ContentWatch::note_listing(LocalTime now, bool is_alarming) {
  Listing listing;
  for (const auto& [pid, codec, language, rate] : streams_)
    listing.insert(
        fmt::format("PID {} ({}{}{})", pid, codec, language.empty() ? "" : ", ", language));
  if (listing == listing_) return;
  is_alarming &= !listing_.empty();
  events_.report({is_alarming ? Severity::kWarning : Severity::kInfo, "streams_changed",
                  "the input has " + difference(listing_, listing)});
  if (is_alarming && now >= std::exchange(alarm_until_, now + kAlarmFor)) before_change_ = listing_;
  listing_ = std::move(listing);
}

}  // namespace lockstep::io
