// What the doctor says of the path to each relay and source.

#include "app/doctor/examination.h"
#include "core/node/line_verdict.h"

namespace lockstep {
namespace {

/// The promise allows 10%, and a few hundred probes measure it to about three points.
constexpr double kWorryingLoss = 0.13;

}  // namespace

void Examination::check_reach() {
  for (const Visit* visit : others_) {
    const double loss = visit->loss();
    say(loss > kWorryingLoss ? kRisk : kFine, "reach",
        "{} {} at {}: {} ms there and back, {:.0f}% lost each way{}.",
        to_string(visit->certificate->role), visit->name(), visit->address.to_string(),
        whole_ms(*visit->round_trip), loss * 100,
        loss > kWorryingLoss ? ", and the promises hold only to 10%" : "");
  }
  for (const Visit& visit : facts_.visits) {
    if (!visit.reached()) explain_silence(visit);
  }
  if (!others_.empty()) return;
  if (role() == Role::kSource) {
    say(kRisk, "reach", "No other node answers, so no path was tried. Start the relays first.");
  } else if (facts_.may_use_tcp) {
    say(kRisk, "reach",
        "No relay or source can be reached by UDP. The node then tries TCP, which the doctor does "
        "not; its log says `on_tcp` or `tcp_failed`.");
  } else {
    say(kBroken, "reach", "No relay or source can be reached, so this node would get no feed.");
  }
}

void Examination::explain_silence(const Visit& visit) {
  const std::string address = visit.address.to_string();
  if (visit.certificate) {
    return say(kRisk, "reach", "{} at {} shakes hands, but then answers nothing.", visit.name(),
               address);
  }
  if (visit.listed && visit.listed->id == facts_.certificate.id()) {
    // Many NATs do not let a host call its own public address.
    return say(kUnknown, "reach",
               "The others are told to reach this node at {}, which does not answer from here. Run "
               "the doctor on an edge to try it.",
               address);
  }
  const auto elsewhere = std::ranges::find_if(others_, [&](const Visit* other) {
    return visit.listed && other->certificate->id() == visit.listed->id;
  });
  if (elsewhere != others_.end()) {
    if ((*elsewhere)->lines > 1) return;  // check_lines() names the line.
    return say(kRisk, "reach",
               "{} answers at {}, but the source lists it at {}, which does not answer. Nodes that "
               "lack it in `join` cannot find it; set `public_address` on it.",
               (*elsewhere)->name(), (*elsewhere)->address.to_string(), address);
  }
  say(kRisk, "reach",
      "No link to {}{}. Is it running, and does every firewall pass UDP to port {}?{}",
      visit.listed ? fmt::format("the {} at ", to_string(visit.listed->role)) : "", address,
      visit.address.port, visit.listed ? " Behind a NAT, it needs `public_address`." : "");
}

bool Examination::is_line_full() const {
  return facts_.running && std::ranges::any_of(facts_.running->troubles, tells_of_thin_line);
}

void Examination::check_packet_size() {
  if (is_line_full()) {
    return say(kUnknown, "size",
               "A full line drops large packets first, so sizes cannot be tried now.");
  }
  bool all_pass = true;
  bool largest_pass = true;
  for (const Visit* visit : others_) {
    largest_pass = largest_pass && !visit->is_blocked(Visit::kLargest);
    const bool out = visit->is_blocked(Visit::kFullOut);
    const bool back = visit->is_blocked(Visit::kFullBack);
    if (!out && !back) continue;
    all_pass = false;
    say(kBroken, "size",
        "The path {} {} passes small packets but silently drops those of {} bytes, so it cannot "
        "carry the feed. Raise the MTU of the tunnel or link on the way{}.",
        back ? "from" : "to", visit->name(), visit->packet_bytes(),
        visit->packet_bytes() > kDefaultPacketBytes ? ", or lower the source's packet_size" : "");
  }
  if (!all_pass || others_.empty()) return;
  if (largest_pass) {
    return say(kFine, "size", "Packets of {} bytes pass both ways.", kMaxPacketBytes);
  }
  say(kFine, "size", "The feed's packets of {} bytes pass both ways; those of {} would not.",
      others_.front()->packet_bytes(), kMaxPacketBytes);
}

}  // namespace lockstep
