#include "core/remote/remote_call.h"

#include <fmt/format.h>

#include <algorithm>

namespace lockstep {
namespace {

using Step = RemotePacket::Step;
using enum RemoteAnswer::Kind;

constexpr Duration kRepeatEvery = 250ms;

}  // namespace

RemoteCall::RemoteCall(Links& links, RemoteRequest request, const SecretSeed& seed, LocalTime now)
    : links_(links),
      request_(std::move(request)),
      host_(node_id(request_.host)),
      secrets_(seed),
      ends_at_(now + kPatience) {
  request_.remark.resize(std::min(request_.remark.size(), RemoteRequest::kLongestRemark));
  hail_afresh();
}

void RemoteCall::hail_afresh() {
  hail_ = NoiseHandshake::initiate(remote_prologue(links_.credentials(), host_),
                                   ExchangeKey(secrets_.next()));
}

void RemoteCall::tick(LocalTime now, std::span<const NodeId> servers) {
  if (answer_ || now < send_at_) return;
  send_at_ = now + kRepeatEvery;
  if (now > ends_at_ && !sent_) {
    return end(kSilent,
               "it does not answer: it is down or cut off, has no such name, or it or its "
               "relays run 0.4.0");
  }
  if (now > ends_at_) return end(kUnknown, "it was asked, and has not been heard to finish");
  if (sent_) {
    sent_->page = first_missing_page();
    links_.send(now, ways_[turn_++ % ways_.size()], encode_message(RemoteMessage::kPacket, *sent_));
  }
  if (!hail_) return;
  const Bytes hail = encode_message(RemoteMessage::kPacket,
                                    RemotePacket{.host = host_, .call = hail_->ephemeral()});
  for (const NodeId server : servers) links_.send(now, server, hail);
}

std::uint16_t RemoteCall::first_missing_page() const {
  std::uint16_t page = 0;
  while (pages_.contains(page)) ++page;
  return page;
}

void RemoteCall::handle_packet(LocalTime now, NodeId server, const RemotePacket& packet) {
  if (answer_ || packet.host != host_) return;
  if (packet.step == Step::kGreeting && hail_ && packet.call == hail_->ephemeral())
    take_greeting(now, packet);
  if (!sent_ || packet.call != sent_->call) return;
  if (std::ranges::count(ways_, server) == 0) ways_.push_back(server);
  if (packet.step == Step::kAnswer) take_page(packet);
}

void RemoteCall::take_greeting(LocalTime now, const RemotePacket& packet) {
  // Any server can shake hands in the host's place, and must not spoil the host's own greeting.
  NoiseHandshake noise = hail_.value();
  const std::optional<Bytes> payload = noise.read_response(packet.sealed);
  const auto greeting = payload ? decode_body<RemoteGreeting>(*payload) : std::nullopt;
  const Credentials& own = links_.credentials();
  if (!greeting || greeting->certificate.name != request_.host ||
      greeting->certificate.link_key != noise.their_identity() ||
      !greeting->certificate.is_signed_by(own.authority))
    return;
  starts_anew() ? hail_afresh() : hail_.reset();
  if (sent_) {
    if (greeting->run != first_.run && !greeting->program.is_on_trial)
      judge_new_run(greeting->program);
    return;
  }
  first_ = *greeting;
  request_.challenge = first_.challenge;
  const Bytes request =
      encode_body(own.certificate, Signed<RemoteRequest>::by(own.signing_key(), request_));
  sent_ = {.step = Step::kRequest,
           .host = host_,
           .call = packet.call,
           .sealed = noise.write_finish(own.link_key(), request).value_or(Bytes{})};
  key_.emplace(noise.split().receiving);
  send_at_ = now;
  ends_at_ = now + kLongestWork;
}

void RemoteCall::judge_new_run(const RunningProgram& program) {
  if (request_.action == RemoteAction::kRestart)
    return end(kDone, fmt::format("it has started again, with version {}", program.version));
  if (program.file == first_.program.file) {
    return end(kFailed, fmt::format("the new program did not take over, and version {} runs again; "
                                    "its log says why",
                                    program.version));
  }
  end(kDone,
      fmt::format("version {} has taken over from {}", program.version, first_.program.version));
}

void RemoteCall::take_page(const RemotePacket& packet) {
  Bytes page = packet.sealed;
  if (page.size() < sizeof(std::uint16_t) + kTagBytes || !key_.value().open(packet.page, page))
    return;
  Reader reader(ByteView(page).first(page.size() - kTagBytes));
  const auto count = reader.take<std::uint16_t>();
  if (packet.page >= count || count > 2 + (RemoteAnswer::kLongestText / RemoteAnswer::kPageBytes))
    return;
  pages_.try_emplace(packet.page, reader.rest().begin(), reader.rest().end());
  if (first_missing_page() < count) return;
  Bytes whole;
  for (const auto& [number, bytes] : pages_) Writer(whole).raw(bytes);
  RemoteAnswer said =
      decode_body<RemoteAnswer>(whole).value_or(RemoteAnswer{kUnknown, "its answer is damaged"});
  end(said.kind <= kFailed ? said.kind : kUnknown, std::move(said.text));
}

void RemoteCall::end(RemoteAnswer::Kind kind, std::string text) {
  // The host may be another company's, and must not be able to steer the operator's terminal.
  const auto steers = [](unsigned char byte) { return byte != '\n' && std::iscntrl(byte) != 0; };
  std::ranges::replace_if(text, steers, ' ');
  answer_ = {kind, std::move(text)};
}

}  // namespace lockstep
