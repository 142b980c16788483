#include "core/control/part_query.h"

#include <algorithm>

#include "core/base/codec.h"
#include "core/base/host_name.h"
#include "core/control/part.h"

namespace lockstep {
namespace {

constexpr Duration kFirstAskEvery = 50ms;
constexpr Duration kAskAgainEvery = 200ms;
constexpr Duration kEstablishedAfter = 10s;
/// No loss takes so many. The server runs a program that does not know the question.
constexpr int kMostUnanswered = 30;

}  // namespace

bool PartQuery::is_planned() const {
  const NodeId self = node_id(links_.credentials().certificate.name);
  return std::ranges::any_of(std::views::values(records_.tables()), [self](const auto& table) {
    return std::ranges::count(table.hosts, self) > 0;
  });
}

bool PartQuery::confirms(const Answer& answer, UtcTime held) const {
  // A plan has no part for a host that it does not name, but a later one may have.
  const UtcTime applied_at = records_.applied().by_anyone;
  const UtcTime settled = applied_at > held && !is_planned() ? applied_at : held;
  // A server that has just started may lack the parts, or have the table before them. If one that
  // has run for a while has none, the part is lost, and nothing is gained by waiting for it.
  bool is_due = applied_at > settled;
  for (const auto& [id, server] : neighbours_)
    is_due |= server.answer && server.answer->applied_at > settled;
  return answer.part <= held && (!is_due || answer.is_established);
}

bool PartQuery::may_lack_part(LocalTime now, UtcTime held) {
  bool has_answer = false;
  bool is_ignored = false;
  for (const auto& [id, server] : neighbours_) {
    if (server.answer && confirms(*server.answer, held)) return false;
    has_answer |= server.answer.has_value();
    is_ignored |= server.questions >= kMostUnanswered;
  }
  for (const Peer* peer : links_.peers()) {
    if (peer->role() == Role::kEdge) continue;
    Neighbour& server = neighbours_[peer->id];
    if (now < server.asked_at + (server.answer ? kAskAgainEvery : kFirstAskEvery)) continue;
    if (peer->last_heard > server.asked_at) ++server.questions;
    server.asked_at = now;
    links_.send(now, peer->id, encode_message(kMessage));
  }
  return has_answer || !is_ignored;
}

void PartQuery::handle_message(LocalTime now, const Peer& from, ByteView body) {
  const bool is_edge = links_.credentials().certificate.role == Role::kEdge;
  if (is_edge == (from.role() == Role::kEdge)) return;
  Neighbour& known = neighbours_[from.id];
  if (is_edge) {
    if (const auto answer = decode_body<Answer>(body)) known.answer = answer;
  } else if (known.answers.allow(now)) {
    const std::optional<SealedPart> part = SealedPart::from_pages(
        records_.entries(Lot::kParts, key_name(from.name())), records_.applied());
    const Answer answer{part ? part->version : UtcTime{}, records_.applied().by_anyone,
                        now - kEstablishedAfter > first_link_at_};
    links_.send(now, from.id, encode_message(kMessage, answer));
  }
}

void PartQuery::tick(LocalTime now) {
  if (first_link_at_ == kNever && !links_.peers().empty()) first_link_at_ = now;
  std::erase_if(neighbours_, [this](const auto& known) { return !links_.find(known.first); });
}

}  // namespace lockstep
