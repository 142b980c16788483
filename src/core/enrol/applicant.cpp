#include "core/enrol/applicant.h"

#include "core/control/part.h"

namespace lockstep {
namespace {

using enum EnrolmentAnswer::Kind;

constexpr Duration kAskEvery = 300ms;
constexpr size_t kPagesAtOnce = 16;
/// A new ticket may still be on its way to that server.
constexpr Duration kRefusalStands = 3s;

constexpr std::array<std::string_view, 6> kReasons{
    "that server knows no such code. It is mistyped, cancelled, replaced or spent, or of another "
    "set",
    "that code has expired; ask for a new one",
    "that code's host has been revoked or replaced; ask for a new one",
    "another host has used that code. If none of yours has, tell whoever gave it to you",
    "too few of the set's servers answer for a vote; try again",
    "what that server has sent is not whole, or not from the set that the code is for"};

}  // namespace

Applicant::Applicant(const EnrolmentCode& code, const SecretSeed& own_secret, LocalTime now)
    : code_(code),
      own_{.certificate = {.link_key = PublicHalf::of(own_secret).link_key}, .secret = own_secret},
      claim_(code.claim(PublicHalf::of(own_secret))),
      ends_at_(now + kPatience) {}

std::vector<Bytes> Applicant::take_questions(LocalTime now) {
  std::vector<Bytes> questions;
  if (now < ask_at_ || folder_) return questions;
  ask_at_ = now + kAskEvery;
  for (size_t page = 0; page < count_ && questions.size() < kPagesAtOnce; ++page) {
    if (pages_.contains(page)) continue;
    const EnrolmentQuestion question{claim_, static_cast<std::uint16_t>(page)};
    questions.emplace_back(encode_message(EnrolmentPacket::kQuestion, question))
        .resize(EnrolmentQuestion::kBytes);
  }
  return questions;
}

void Applicant::handle_datagram(LocalTime now, ByteView datagram) {
  if (datagram.empty() || EnrolmentPacket{datagram[0]} != EnrolmentPacket::kAnswer || folder_)
    return;
  const std::optional<EnrolmentAnswer> answer = decode_body<EnrolmentAnswer>(datagram.subspan(1));
  if (!answer || answer->ticket != claim_.ticket || answer->kind > kPage) return;
  if (std::exchange(heard_, answer->kind) != answer->kind) heard_since_ = now;
  const std::optional<Bytes> page = SealedPart{.box = answer->sealed}.open(own_);
  if (!page || answer->page >= answer->pages ||
      answer->pages > 1 + (EnrolmentCode::kLongestBox / EnrolmentAnswer::kPageBytes))
    return;
  if (std::exchange(count_, answer->pages) != answer->pages) pages_.clear();
  pages_[answer->page] = *page;
  if (pages_.size() < count_) return;
  Bytes box;
  for (const auto& [number, bytes] : std::exchange(pages_, {})) Writer(box).raw(bytes);
  folder_ = code_.open(std::move(box));
}

std::string_view Applicant::failure(LocalTime now) const {
  const bool is_refused = heard_ && heard_ < kVoting && now > heard_since_ + kRefusalStands;
  if (folder_ || (!is_refused && now < ends_at_)) return {};
  if (!heard_) return "no server answers there. It needs UDP, and a later release than 0.4.0";
  return kReasons.at(static_cast<size_t>(*heard_));
}

}  // namespace lockstep
