#include "core/ts/aligner.h"

#include <algorithm>
#include <array>

#include "core/base/invariant.h"
#include "core/base/progress.h"

namespace lockstep::ts {
namespace {

using namespace std::string_view_literals;

/// Plain, with a Blu-ray time stamp, and with DVB's Reed-Solomon bytes.
constexpr std::array<size_t, 3> kStrides{kPacketBytes, 192, 204};
/// Random bytes pass for this many once in 10^12.
constexpr size_t kSyncsToLock = 5;
constexpr size_t kHeaderBytes = 4;

/// How many sync bytes stand `stride` apart from the start, and whether they ran to the end.
std::pair<size_t, bool> count_syncs(ByteView bytes, size_t stride, size_t enough) {
  size_t count = 0;
  for (size_t at = 0; at < bytes.size() && count < enough; at += stride, ++count) {
    if (bytes[at] != kSyncByte) return {count, false};
  }
  return {count, true};
}

bool is_in_line(ByteView bytes, size_t stride) { return count_syncs(bytes, stride, 2).second; }

struct Signature {
  size_t offset;
  std::string_view magic;
  std::string_view format;
};

constexpr std::array kSignatures{
    Signature{4, "ftyp", "MP4 or QuickTime"},
    Signature{4, "styp", "MP4 or QuickTime"},
    Signature{4, "moof", "MP4 or QuickTime"},
    Signature{0, "\x1a\x45\xdf\xa3", "Matroska or WebM"},
    Signature{0, "FLV", "FLV"},
    Signature{0, "RIFF", "AVI or WAV"},
    Signature{0, "OggS", "Ogg"},
    Signature{0, "ID3", "MP3 or AAC audio"},
    Signature{0, "\x06\x0e\x2b\x34", "MXF"},
    Signature{0, "#EXTM3U", "an HLS playlist"},
    Signature{0, "\0\0\1\xba"sv, "an MPEG program stream"},
    Signature{0, "\0\0\1\xb3"sv, "raw MPEG-2 video"},
    Signature{0, "\0\0\0\1"sv, "raw H.264 or HEVC video"},
    Signature{0, "\0\0\1"sv, "raw H.264 or HEVC video"},
    Signature{0, "\xff\xf1", "raw AAC audio"},
    Signature{0, "\x80\0\0\0\0\0\0\0"sv, "an SRT caller, which needs an srt:// input"},
    Signature{0, "\x80", "RTP with another payload (ffmpeg's -f rtp, not -f rtp_mpegts)"},
};

}  // namespace

Aligner::Aligner(PacketHandler on_packets, JunkHandler on_junk)
    : on_packets_(std::move(on_packets)), on_junk_(std::move(on_junk)) {}

void Aligner::add(ByteView bytes) {
  piece_bytes_ = bytes.size();
  if (!held_.empty()) {
    held_.insert(held_.end(), bytes.begin(), bytes.end());
    bytes = held_;
  }
  const ByteView rest = consume(bytes);
  if (!rest.empty() || !held_.empty()) held_ = Bytes(rest.begin(), rest.end());
  ENSURE_IN_TESTS(held_.size() < kSyncsToLock * kStrides.back(),
                  "bytes wait only while they are too few to lock on");
}

void Aligner::reset() {
  held_.clear();
  last_packet_.clear();
  stride_ = last_stride_ = 0;
  to_skip_ = 0;
}

ByteView Aligner::consume(ByteView bytes) {
  if (stride_ != 0) bytes = take_packets(bytes);
  for (Progress progress; stride_ == 0 && progress.has_left(bytes.size());) {
    bytes = search(bytes);
    if (stride_ == 0) break;
    bytes = take_packets(bytes);
  }
  return bytes;
}

ByteView Aligner::search(ByteView bytes) {
  size_t at = 0;
  for (; at < bytes.size(); ++at) {
    if (last_stride_ != 0 && is_known_header(bytes.subspan(at))) stride_ = last_stride_;
    bool undecided = false;
    for (const size_t stride : kStrides) {
      const auto [count, unbroken] = count_syncs(bytes.subspan(at), stride, kSyncsToLock);
      if (count == kSyncsToLock && stride_ == 0) stride_ = stride;
      undecided |= unbroken;
    }
    if (stride_ != 0 || (undecided && !has_packet_inside(bytes.subspan(at), last_stride_))) break;
  }
  if (at > 0) on_junk_(bytes.first(at));
  // A datagram that holds no packet at all is other traffic, and no trace of lost packets.
  if (at != bytes.size() || at != piece_bytes_) gap_.bytes += at;
  return bytes.subspan(at);
}

ByteView Aligner::take_packets(ByteView bytes) {
  for (Progress progress; progress.has_left(bytes.size());) {
    const size_t skipped = std::min(to_skip_, bytes.size());
    to_skip_ -= skipped;
    bytes = bytes.subspan(skipped);

    size_t run = 0;
    while (run + kPacketBytes <= bytes.size() && (run == 0 || stride_ == kPacketBytes)) {
      if (const ByteView rest = bytes.subspan(run); !is_known_header(rest)) {
        if (!starts_new_pid(rest)) break;
        if (const Packet packet(rest); !packet.has_error()) known_pids_.set(packet.pid());
      }
      run += kPacketBytes;
    }
    if (run == 0) break;
    hand_over(bytes.first(run), bytes.size());
    bytes = bytes.subspan(run);
    to_skip_ = stride_ - kPacketBytes;
  }
  last_stride_ = stride_;
  if (bytes.size() >= kPacketBytes || (!bytes.empty() && bytes[0] != kSyncByte)) stride_ = 0;
  return bytes;
}

void Aligner::hand_over(ByteView run, size_t bytes_from_run) {
  ENSURE_IN_TESTS(!run.empty() && is_whole_packets(run), "only whole packets are handed on");
  ENSURE_IN_TESTS(stride_ != 0, "packets are found only at a known stride");
  if (gap_.bytes > 0) {
    gap_.follows_split_packet = last_packet_split_;
    gap_.follows_short_packet = gap_.bytes < last_packet_.size() &&
                                is_known_header(ByteView(last_packet_).subspan(gap_.bytes));
  }
  bytes_from_run_ = bytes_from_run;
  on_packets_(run);
  gap_ = {};
  last_packet_.assign(run.end() - kPacketBytes, run.end());
  const size_t after_run = bytes_from_run - run.size();
  last_packet_split_ = after_run < piece_bytes_ && after_run + kPacketBytes > piece_bytes_;
}

bool Aligner::is_known_header(ByteView bytes) const {
  if (bytes.size() < kHeaderBytes || bytes[0] != kSyncByte) return false;
  const bool has_error = (bytes[1] & 0x80U) != 0;
  const bool has_content = (bytes[3] & 0x30U) != 0;
  return !has_error && has_content && known_pids_[((bytes[1] << 8U) | bytes[2]) & kNullPid];
}

// Junk may start with a sync byte too. Then no other follows in line, or a packet starts inside it.
// What lies inside a flagged packet shows nothing. Nor can it outweigh what the search locks on, or
// the search would stop at the same place for ever.
bool Aligner::starts_new_pid(ByteView bytes) const {
  return is_in_line(bytes, stride_) &&
         (Packet(bytes).has_error() ||
          count_syncs(bytes, stride_, kSyncsToLock).first == kSyncsToLock ||
          !has_packet_inside(bytes, stride_));
}

bool Aligner::has_packet_inside(ByteView bytes, size_t stride) const {
  for (size_t at = 1; at < std::min(kPacketBytes, bytes.size()) && stride != 0; ++at) {
    if (is_known_header(bytes.subspan(at)) && is_in_line(bytes.subspan(at), stride)) return true;
  }
  return false;
}

bool could_be_transport_stream(ByteView bytes) {
  if (bytes.size() < kStrides.back()) return true;
  for (const size_t stride : kStrides) {
    for (size_t at = 0; at < stride; ++at) {
      if (count_syncs(bytes.subspan(at), stride, bytes.size()).second) return true;
    }
  }
  return false;
}

std::string_view guess_format(ByteView bytes) {
  const std::string_view text = text_of(bytes);
  for (const auto& [offset, magic, format] : kSignatures) {
    if (text.size() > offset && text.substr(offset).starts_with(magic)) return format;
  }
  const auto is_text = [](char letter) { return letter >= '\t' && letter <= '~'; };
  return std::ranges::all_of(text, is_text) ? "text" : "unknown binary data";
}

}  // namespace lockstep::ts
