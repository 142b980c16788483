#include "core/ts/keyframe_finder.h"

namespace lockstep::ts {
namespace {

/// The number of that SEI message, in H.264 and HEVC alike.
constexpr std::uint8_t kRecoveryPoint = 6;

/// By the first bit of its header, in both too.
bool is_first_slice(std::uint8_t header) { return (header & 0x80U) != 0; }

}  // namespace

KeyframeFinder::KeyframeFinder(VideoCodec codec, bool flagged) : codec_(codec), flagged_(flagged) {
  if (codec == VideoCodec::kOther || codec == VideoCodec::kAv1) verdict_ = flagged;
}

void KeyframeFinder::carry_on_from(const KeyframeFinder& before) {
  if (before.verdict_ || before.codec_ != codec_) return;
  has_sequence_header_ = before.has_sequence_header_;
  has_recovery_point_ = before.has_recovery_point_;
}

void KeyframeFinder::add(const Packet& packet) {
  if (verdict_ || packet.scrambled()) return;
  const std::optional<PesStart> start = pes_start(packet);
  for (const std::uint8_t byte : start ? start->data : packet.payload()) {
    if (verdict_) return;
    recent_bytes_ = (recent_bytes_ << 8U) | byte;
    if ((recent_bytes_ & 0xffffffU) == 1) {
      is_readable_ = true;
      sei_.reset();
    }
    if (sei_) has_recovery_point_ |= sei_->add(byte);
    if (((recent_bytes_ >> 24U) & 0xffffffU) != 1) continue;
    const Head head{static_cast<std::uint8_t>(recent_bytes_ >> 16U),
                    static_cast<std::uint8_t>(recent_bytes_ >> 8U), byte};
    if (codec_ == VideoCodec::kMpeg2) read_mpeg2(head);
    if (codec_ == VideoCodec::kH264) read_h264(head);
    if (codec_ == VideoCodec::kHevc) read_hevc(head);
  }
}

bool KeyframeFinder::SeiReader::add(std::uint8_t byte) {
  const bool is_escape = zeros_ >= 2 && byte == 3;
  zeros_ = byte == 0 ? zeros_ + 1 : 0;
  if (is_escape) return false;
  // A type or size of 255 or more is a sum, which goes on after each byte of 255.
  if (field_ == Field::kType) {
    type_ += byte;
    if (byte != 255) field_ = Field::kSize;
    return false;
  }
  const bool is_recovery_point = field_ == Field::kPayload && type_ == kRecoveryPoint;
  size_ = field_ == Field::kSize ? size_ + byte : size_ - 1;
  if (byte != 255) field_ = Field::kPayload;
  if (size_ == 0) {
    field_ = Field::kType;
    type_ = 0;
  }
  return is_recovery_point;
}

void KeyframeFinder::start_sei(ByteView first_bytes) {
  SeiReader& sei = sei_.emplace(SeiReader{});
  for (const std::uint8_t byte : first_bytes) sei.add(byte);
}

void KeyframeFinder::read_mpeg2(Head head) {
  constexpr std::uint8_t kPicture = 0;
  constexpr std::uint8_t kSequenceHeader = 0xb3;
  if (head[0] == kSequenceHeader) has_sequence_header_ = true;
  const bool intra = ((head[2] >> 3U) & 7U) == 1;
  if (head[0] == kPicture) reach_picture(false, intra);
}

void KeyframeFinder::read_h264(Head head) {
  constexpr unsigned kSlice = 1;
  constexpr unsigned kIdrSlice = 5;
  constexpr unsigned kSei = 6;
  constexpr unsigned kSequenceParameters = 7;

  const unsigned type = head[0] & 0x1fU;
  if (type == kSequenceParameters) has_sequence_header_ = true;
  if (type == kSei) start_sei(ByteView(head).subspan(1));
  if (type == kIdrSlice) reach_picture(is_first_slice(head[1]), is_first_slice(head[1]));
  if (type == kSlice) {
    // Broadcast feeds often have no IDR at all. These are the Exp-Golomb codes for a first
    // macroblock of 0 followed by slice type 2 or 7.
    reach_picture(false, (head[1] & 0xf0U) == 0xb0 || head[1] == 0x88);
  }
}

void KeyframeFinder::read_hevc(Head head) {
  constexpr unsigned kFirstRandomAccess = 16;
  constexpr unsigned kLastRandomAccess = 21;
  constexpr unsigned kSequenceParameters = 33;
  constexpr unsigned kSei = 39;

  const unsigned type = (head[0] >> 1U) & 0x3fU;
  if (type == kSequenceParameters) has_sequence_header_ = true;
  if (type == kSei) start_sei(ByteView(head).subspan(2));
  const bool is_random_access = type >= kFirstRandomAccess && is_first_slice(head[2]);
  if (type <= kLastRandomAccess) reach_picture(is_random_access, is_random_access);
}

void KeyframeFinder::reach_picture(bool resets_decoder, bool is_intra) {
  const bool is_start = resets_decoder || has_recovery_point_;
  is_intra_refresh_ = has_recovery_point_ && !is_intra;
  lacks_headers_ = is_start && !has_sequence_header_;
  verdict_ = is_start || (has_sequence_header_ && is_intra);
}

bool may_start_keyframe(VideoCodec codec, const Packet& packet) {
  if (!packet.starts_unit()) return false;
  KeyframeFinder finder(codec, true);
  finder.add(packet);
  return finder.may_be_keyframe();
}

}  // namespace lockstep::ts
