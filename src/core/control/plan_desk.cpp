#include "core/control/plan_desk.h"

#include "core/base/codec.h"
#include "core/link/wire.h"

namespace lockstep {
namespace {

constexpr Duration kRollCallLasts = 3s;
constexpr size_t kLongestText = 300;

struct ReceiptQuestion {
  /// As the server knows it.
  NodeId visitor{};
  Certificate certificate;

  static auto fields(auto& self) { return std::tie(self.visitor, self.certificate); }
};

}  // namespace

std::uint64_t settings_proof(const Credentials& own, const Certificate& other,
                             const Digest& settings) {
  const SecretSeed agreed = own.link_key().agree(other.link_key).value_or(SecretSeed{});
  const SecretSeed proof = keyed_digest(agreed, encode(std::string("lockstep settings"), settings));
  return Reader(proof).take<std::uint64_t>();
}

void PlanDesk::set_receipt(PlanReceipt receipt, const Digest& settings) {
  receipt_ = std::move(receipt);
  for (std::string* text : {&receipt_.for_restart, &receipt_.failure, &receipt_.local}) {
    text->resize(std::min(text->size(), kLongestText));
  }
  settings_ = settings;
}

PlanReceipt PlanDesk::receipt_for(const Certificate& visitor) const {
  const Credentials& own = links_.credentials();
  PlanReceipt receipt = receipt_;
  receipt.host = own.certificate.id();
  receipt.key_issued = own.certificate.issued;
  receipt.position = position_();
  receipt.wire_level = wire::Levels{}.newest;
  receipt.settings = settings_proof(own, visitor, settings_);
  return receipt;
}

void PlanDesk::handle_visitor(LocalTime now, const Peer& from, ByteView message) {
  if (ControlMessage{message[0]} != ControlMessage::kRollCall || !work_.allow(now)) return;
  if (const auto hosts = decode_body<std::vector<NodeId>>(message.subspan(1)))
    call_roll(now, from, *hosts);
}

void PlanDesk::call_roll(LocalTime now, const Peer& from, const std::vector<NodeId>& hosts) {
  calls_[from.id].asked_at = now;
  const Bytes question =
      encode_message(ControlMessage::kAskReceipt, ReceiptQuestion{from.id, from.certificate});
  for (const NodeId host : hosts) {
    if (host == links_.credentials().certificate.id()) {
      pass_on(now, from.id, receipt_for(from.certificate));
    } else if (links_.find(host) != nullptr) {
      links_.send(now, host, question);
      work_.charge(1);
    }
  }
}

void PlanDesk::handle_message(LocalTime now, const Peer& from, ByteView message) {
  const ControlMessage type{message.front()};
  const ByteView body = message.subspan(1);
  if (type == ControlMessage::kReceipt) {
    const auto read = decode_body<std::tuple<NodeId, PlanReceipt>>(body);
    if (!read) return;
    const auto& [visitor, receipt] = *read;
    if (receipt.host == from.id && calls_.contains(visitor) && receipts_in_.allow(now)) {
      pass_on(now, visitor, receipt);
    }
  } else if (type == ControlMessage::kAskReceipt && from.role() != Role::kEdge &&
             receipts_asked_.allow(now)) {
    const auto [visitor, certificate] =
        decode_body<ReceiptQuestion>(body).value_or(ReceiptQuestion{});
    if (is_operator(certificate.name) && certificate.is_signed_by(links_.credentials().authority) &&
        !links_.is_revoked(certificate)) {
      links_.send(now, from.id,
                  encode_message(ControlMessage::kReceipt, visitor, receipt_for(certificate)));
    }
  }
}

void PlanDesk::pass_on(LocalTime now, NodeId visitor, PlanReceipt receipt) {
  constexpr size_t kRoom = kSafeMessageBytes - 16;
  RollCall& call = calls_.at(visitor);
  const size_t bytes = listed_bytes(receipt);
  if (bytes > kRoom) return;
  if (call.unsent_bytes + bytes > kRoom) flush(now, visitor, call);
  call.unsent_bytes += bytes;
  call.unsent.push_back(std::move(receipt));
}

void PlanDesk::flush(LocalTime now, NodeId visitor, RollCall& call) {
  if (std::exchange(call.unsent_bytes, 0) == 0) return;
  links_.send(now, visitor,
              encode_message(ControlMessage::kRollCall, std::exchange(call.unsent, {})));
}

void PlanDesk::tick(LocalTime now) {
  for (auto& [visitor, call] : calls_) flush(now, visitor, call);
  std::erase_if(calls_,
                [now](const auto& call) { return now > call.second.asked_at + kRollCallLasts; });
}

}  // namespace lockstep
