#include "core/remote/remote_desk.h"

#include <fmt/format.h>

#include "core/control/decisions.h"
#include "core/control/known_operators.h"

namespace lockstep {
namespace {

using Step = RemotePacket::Step;

constexpr size_t kMostCalls = 1024;
constexpr size_t kMostAnswers = 32;
constexpr size_t kPagesAtOnce = 24;
/// After the caller's last word.
constexpr Duration kCallerGone = 10s;

/// The one that keys expire by, or with no source that of most peers.
std::optional<UtcTime> date_nearby(const Links& links, LocalTime now) {
  if (const std::optional<UtcTime> agreed = links.agreed_date(now)) return agreed;
  std::vector<UtcTime> dates = links.peer_dates(now);
  std::ranges::sort(dates);
  return dates.empty() ? std::nullopt : std::optional(dates[dates.size() / 2]);
}

}  // namespace

RemoteDesk::RemoteDesk(Links& links, const Control& control, EventSink& events,
                       const SecretSeed& seed)
    : links_(links),
      control_(control),
      events_(events),
      secrets_(seed),
      run_(secrets_.next_number()) {}

void RemoteDesk::handle_visitor(LocalTime now, const Peer& from, ByteView message) {
  const Certificate& own = links_.credentials().certificate;
  if (own.role == Role::kEdge || !is_operator(from.name()) || !passed_on_.allow(now)) return;
  std::optional<RemotePacket> packet = decode_body<RemotePacket>(message.subspan(1));
  if (!packet || !packet->is_for_host()) return;
  if (packet->host == own.id()) return serve(now, from.id, *std::move(packet));
  // An edge is not told which operators the plan lists.
  if (links_.find(packet->host) == nullptr ||
      is_left_out_of_operators(from.certificate, control_.decisions()->facts()))
    return;
  callers_[from.id] = now + kCallerGone;
  packet->caller = from.id;
  links_.send(now, packet->host, encode_message(RemoteMessage::kPacket, *packet));
}

void RemoteDesk::handle_message(LocalTime now, const Peer& from, ByteView message) {
  std::optional<RemotePacket> packet = decode_body<RemotePacket>(message.subspan(1));
  if (!packet) return;
  if (packet->is_for_host()) {
    if (from.role() != Role::kEdge && packet->host == links_.credentials().certificate.id())
      serve(now, from.id, *std::move(packet));
  } else if (packet->host == from.id && callers_.contains(packet->caller) &&
             passed_on_.allow(now)) {
    links_.send(now, packet->caller, message);
  }
}

void RemoteDesk::serve(LocalTime now, NodeId via, RemotePacket packet) {
  const auto may_shake_hands = [&] {
    return handshakes_.try_emplace(via, 50ms, 16).first->second.allow(now);
  };
  const auto reply = [&](Step step, size_t page, const Bytes& sealed) {
    const RemotePacket back{
        step, packet.host, packet.caller, packet.call, static_cast<std::uint16_t>(page), sealed};
    links_.send(now, via, encode_message(RemoteMessage::kPacket, back));
  };
  if (packet.step == Step::kHail && !calls_.contains(packet.call) && program_ &&
      calls_.size() < kMostCalls && may_shake_hands())
    greet(now, packet.call);
  const auto found = calls_.find(packet.call);
  if (found == calls_.end() || now > found->second.ends_at) return;
  Call& call = found->second;
  if (packet.step == Step::kHail) return reply(Step::kGreeting, 0, call.greeting);
  if (!call.has_request && may_shake_hands()) take_request(now, packet, call);
  if (!call.has_request) return;
  call.ends_at = now + kCallerGone;
  const size_t end = std::min(call.pages.size(), packet.page + kPagesAtOnce);
  for (size_t page = packet.page; page < end && pages_.allow(now); ++page)
    reply(Step::kAnswer, page, call.pages[page]);
}

void RemoteDesk::greet(LocalTime now, const PublicKey& key) {
  const Credentials& own = links_.credentials();
  NoiseHandshake noise = NoiseHandshake::respond(remote_prologue(own, own.certificate.id()),
                                                 ExchangeKey(secrets_.next()), key);
  const RemoteGreeting greeting{own.certificate, secrets_.next_number(), run_, program_.value()};
  std::optional<Bytes> sealed = noise.write_response(own.link_key(), encode_body(greeting));
  if (!sealed) return;
  calls_.emplace(key,
                 Call{noise, greeting.challenge, *std::move(sealed), now + RemoteRequest::kLife});
}

void RemoteDesk::take_request(LocalTime now, const RemotePacket& packet, Call& call) {
  const std::optional<Bytes> payload = call.noise.read_finish(packet.sealed);
  if (!payload) return;
  call.has_request = true;
  const auto read = decode_body<std::tuple<Certificate, Signed<RemoteRequest>>>(*payload);
  const auto [caller, request] = read.value_or(std::tuple<Certificate, Signed<RemoteRequest>>{});
  const RemoteRequest& asked = request.body;
  std::string_view objection = objection_to(now, caller);
  if (caller.link_key != call.noise.their_identity() || !request.is_by(caller.key)) {
    objection = "it is not signed with the caller's key";
  } else if (asked.challenge != call.challenge ||
             asked.host != links_.credentials().certificate.name) {
    objection = "it was signed for another call";
  } else if (static_cast<size_t>(asked.action) >= kRemoteActions.size()) {
    objection = "this host's release does not know it";
  } else if (std::ranges::count_if(calls_, [](const auto& one) { return one.second.has_request; }) >
             std::ptrdiff_t{kMostAnswers}) {
    objection = "this host has too many calls; try again in a few seconds";
  }
  const std::string name = caller.name.substr(0, kMaxNameBytes);
  if (!objection.empty()) {
    const std::string why = fmt::format("a request by {:?} is refused, since {}", name, objection);
    if (refusals_.allow(now)) events_.report({Severity::kWarning, "remote_refused", why});
    return answer(packet.call, {RemoteAnswer::Kind::kRefused, why});
  }
  const std::string remark = asked.remark.substr(0, RemoteRequest::kLongestRemark);
  const std::string action(to_string(asked.action));
  events_.report({.name = "remote_request",
                  .message = fmt::format("{} asks for `{}`{}", name, action,
                                         remark.empty() ? "" : " (" + remark + ")"),
                  .fields = {{"action", action}, {"by", name}}});
  tasks_.push_back({packet.call, asked, name});
}

std::string_view RemoteDesk::objection_to(LocalTime now, const Certificate& caller) const {
  if (!is_operator(caller.name) || caller.feed != links_.feed() ||
      !caller.is_signed_by(links_.credentials().authority))
    return "that is no operator's key of this set";
  if (links_.is_revoked(caller) || is_left_out_of_operators(caller, control_.decisions()->facts()))
    return "that key is revoked";
  return caller.expires < date_nearby(links_, now) ? "that key has expired" : "";
}

void RemoteDesk::answer(const PublicKey& call, RemoteAnswer answer) {
  const auto found = calls_.find(call);
  if (found == calls_.end() || !found->second.has_request || !found->second.pages.empty()) return;
  answer.text.resize(std::min(answer.text.size(), RemoteAnswer::kLongestText));
  const Bytes whole = encode_body(answer);
  const size_t count = (whole.size() / RemoteAnswer::kPageBytes) + 1;
  Cipher key(found->second.noise.split().sending);
  for (size_t number = 0; number < count; ++number) {
    const ByteView rest = ByteView(whole).subspan(number * RemoteAnswer::kPageBytes);
    Bytes& page = found->second.pages.emplace_back(encode(static_cast<std::uint16_t>(count)));
    Writer(page).raw(rest.first(std::min(rest.size(), RemoteAnswer::kPageBytes)));
    page.resize(page.size() + kTagBytes);
    key.seal(number, page);
  }
}

void RemoteDesk::tick(LocalTime now) {
  std::erase_if(calls_, [now](const auto& one) { return now > one.second.ends_at; });
  std::erase_if(callers_, [now](const auto& one) { return now > one.second; });
  if (calls_.empty()) handshakes_.clear();
}

}  // namespace lockstep
