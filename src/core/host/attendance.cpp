#include "core/host/attendance.h"

#include <bit>
#include <cmath>

#include "core/base/taker_name.h"
#include "core/host/messages.h"
#include "core/link/line_status.h"

namespace lockstep {
namespace {

constexpr Duration kCheckInEvery = 2s;
/// Longer than a round trip by satellite.
constexpr Duration kTryNextAfter = 1s;
constexpr Duration kPassOnEvery = 500ms;
/// Check-ins take different ways. A lower number after this long is from a new process.
constexpr Duration kOvertakenWithin = 2s;
/// Servers say hello to each other every second.
constexpr Duration kInTouch = 4s;
/// A path's least round trip changes with its route.
constexpr Duration kMeasureFor = 5min;
/// A server that misses this many in a row is gone, which is no loss on the line.
constexpr int kMostUnanswered = 3;
constexpr size_t kDelaysKept = 15;
/// Of the check-ins that other relays bring, which could be made up.
constexpr size_t kMostUnpassed = 4096;

template <class Number>
Number at_most_full(double value) {
  return static_cast<Number>(std::clamp<double>(value, 0, std::numeric_limits<Number>::max()));
}

}  // namespace

void Attendance::tick(LocalTime now, const CheckIn& own,
                      const std::shared_ptr<const Rights>& plan) {
  if (role() == Role::kSource && plan != sheet_.plan) follow_plan(now, plan);
  if (role() == Role::kSource) follow_progress(now, own.progress);
  const bool has_news = !asked_ && own.progress != told_;
  if (has_news || now >= asked_at_ + (asked_ ? kTryNextAfter : kCheckInEvery)) check_in(now, own);
  if (now >= pass_at_ && !unpassed_.empty()) pass_on(now);
}

void Attendance::follow_plan(LocalTime now, const std::shared_ptr<const Rights>& plan) {
  const AttendanceSheet before = std::exchange(sheet_, {.plan = plan, .due = sheet_.due});
  const auto row_before = std::exchange(rows_of_, {});
  if (!plan) return;
  for (const Rights::Host& host : plan->hosts) {
    const NodeId id = node_id(carrier_of(host.name));
    const auto known = row_before.find(id);
    rows_of_.emplace(id, sheet_.rows.size());
    sheet_.rows.push_back(known != row_before.end() ? before.rows[known->second]
                                                    : AttendanceSheet::Row{.listed_at = now});
  }
}

void Attendance::follow_progress(LocalTime now, const LogProgress& own) {
  if (own != (spreading_.empty() ? sheet_.due : spreading_.back().second))
    spreading_.emplace_back(now, own);
  while (!spreading_.empty() && now >= spreading_.front().first + AttendanceSheet::kSpreadsWithin) {
    sheet_.due = spreading_.front().second;
    spreading_.pop_front();
  }
}

std::vector<const Peer*> Attendance::servers_above(LocalTime now) const {
  std::vector<const Peer*> servers = links_.peers();
  std::erase_if(servers, [&](const Peer* peer) {
    return peer->role() == Role::kEdge ||
           (role() != Role::kEdge && now >= peer->last_heard + kInTouch);
  });
  const auto is_relay = [](const Peer* peer) { return peer->role() == Role::kRelay; };
  if (role() == Role::kRelay && !std::ranges::all_of(servers, is_relay))
    std::erase_if(servers, is_relay);
  const auto is_sound_relay = [&](const Peer* peer) {
    const auto known = servers_.find(peer->id);
    return is_relay(peer) && (known == servers_.end() || known->second.unanswered == 0);
  };
  if (role() == Role::kEdge && std::ranges::count_if(servers, is_sound_relay) > 1)
    std::erase_if(servers, std::not_fn(is_relay));
  return servers;
}

void Attendance::check_in(LocalTime now, CheckIn own) {
  if (const std::optional<NodeId> silent = std::exchange(asked_, {})) {
    int& unanswered = servers_[*silent].unanswered;
    unanswered = std::min(unanswered + 1, kMostUnanswered);
  }
  asked_at_ = now;
  told_ = own.progress;
  const std::vector<const Peer*> servers = servers_above(now);
  std::erase_if(servers_, [&](const auto& known) {
    return std::ranges::count(servers, known.first, &Peer::id) == 0;
  });
  for (const Peer* server : servers) servers_.try_emplace(server->id);
  own.host = node_id(key_name(links_.credentials().certificate.name));
  own.number = ++number_;
  add_measurements(now, own);
  note(now, own);
  if (role() != Role::kEdge) unpassed_[own.host] = {own};
  if (servers.empty()) return;
  asked_ = servers[number_ % servers.size()]->id;
  links_.send(now, *asked_, encode_message(HostMessage::kCheckIn, own));
}

void Attendance::add_measurements(LocalTime now, CheckIn& own) const {
  Duration round_trip = kForever;
  double drift = HUGE_VAL;
  int answering = 0;
  for (const auto& [id, server] : servers_) {
    if (server.unanswered == kMostUnanswered) continue;
    ++answering;
    if (server.first.at == kLongAgo) continue;
    drift = std::min(drift, server.least_drift);
    if (server.least_round_trip >= round_trip) continue;
    round_trip = server.least_round_trip;
    own.nearest = id;
  }
  own.dead_lines = static_cast<std::uint8_t>(
      std::ranges::count(describe_lines(now, links_), LineState::kDead, &LineStatus::state));
  if (round_trip == kForever) return;
  own.servers = at_most_full<std::uint8_t>(answering);
  own.round_trip_ms = at_most_full<std::uint16_t>(std::ceil(to_ms(round_trip)));
  own.drift_ppm = at_most_full<std::uint16_t>(drift * 1e6);
  own.loss_percent = static_cast<std::uint8_t>(std::popcount(losses_) * 100 / 64);
  // Those that are yet to be measured count as none, so that one slow answer raises no alarm.
  std::array<Duration, kDelaysKept> delays{};
  std::ranges::copy(delays_, delays.begin());
  std::ranges::sort(delays);
  own.jitter_ms = at_most_full<std::uint16_t>(to_ms(delays[kDelaysKept / 2]));
}

void Attendance::take_answer(LocalTime arrived, const CheckInAnswer& answer) {
  Server& server = servers_[std::exchange(asked_, {}).value()];
  const Duration there_and_back = std::max(arrived - asked_at_, Duration{});
  const Duration held = std::clamp(answer.answered - answer.arrived, Duration{}, there_and_back);
  const Duration round_trip = there_and_back - held;
  const Sample sample{asked_at_, to_seconds(answer.arrived - asked_at_ - (round_trip / 2)),
                      round_trip};
  const int lost = std::exchange(server.unanswered, 0);
  for (int one = 0; one < lost % kMostUnanswered; ++one) losses_ = (losses_ << 1U) | 1U;
  losses_ <<= 1U;

  if (sample.at > server.first.at + kMeasureFor) {
    server.first = sample;
    server.least_round_trip = round_trip;
    return;
  }
  server.least_round_trip = std::min(server.least_round_trip, round_trip);
  if (delays_.size() == kDelaysKept) delays_.pop_front();
  delays_.push_back(round_trip - server.least_round_trip);

  // A queue is no drift, so the figure moves only as far as the two round trips prove.
  const double span = to_seconds(sample.at - server.first.at);
  const double moved = std::abs(sample.offset_s - server.first.offset_s);
  const double doubt = to_seconds(round_trip + server.first.round_trip) / 2;
  if (span > 0)
    server.least_drift =
        std::clamp(server.least_drift, (moved - doubt) / span, (moved + doubt) / span);
}

void Attendance::note(LocalTime now, const CheckIn& check_in) {
  for (auto [place, end] = rows_of_.equal_range(check_in.host); place != end; ++place) {
    AttendanceSheet::Row& row = sheet_.rows[place->second];
    if (check_in.number < row.last.number && now < row.heard_at + kOvertakenWithin) continue;
    row.last = check_in;
    row.heard_at = now;
  }
}

void Attendance::pass_on(LocalTime now) {
  pass_at_ = now + kPassOnEvery;
  std::vector<const Peer*> next = servers_above(now);
  if (role() == Role::kSource)
    std::erase_if(next, [](const Peer* peer) { return peer->role() != Role::kSource; });
  const bool is_detour = !next.empty() && next.front()->role() == Role::kRelay;
  if (is_detour) next = {next[number_ % next.size()]};
  std::vector<PassedCheckIn> all;
  for (auto [host, passed] : std::exchange(unpassed_, {})) {
    if (!is_detour || ++passed.detours < kMaxDepth) all.push_back(passed);
  }
  for (const Bytes& message : encode_lists(HostMessage::kCheckIns, all, kSafeMessageBytes)) {
    for (const Peer* peer : next) links_.send(now, peer->id, message);
  }
}

void Attendance::handle_message(LocalTime now, LocalTime arrived, const Peer& from,
                                ByteView message) {
  const HostMessage type{message[0]};
  const ByteView body = message.subspan(1);
  if (type == HostMessage::kCheckInAnswer) {
    const auto answer = decode_body<CheckInAnswer>(body);
    if (answer && answer->number == number_ && asked_ == from.id) take_answer(arrived, *answer);
    return;
  }
  const bool is_from_edge = from.role() == Role::kEdge;
  const RateLimit fresh = is_from_edge ? RateLimit(100ms, 4) : RateLimit(2ms, 512);
  if (role() == Role::kEdge || !limits_.try_emplace(from.id, fresh).first->second.allow(now))
    return;
  if (type == HostMessage::kCheckIn) {
    auto read = decode_body<CheckIn>(body);
    if (!read) return;
    CheckIn& check_in = *read;
    check_in.host = node_id(key_name(from.name()));
    note(now, check_in);
    unpassed_[check_in.host] = {check_in};
    links_.send(
        now, from.id,
        encode_message(HostMessage::kCheckInAnswer, CheckInAnswer{check_in.number, arrived, now}));
  } else if (const auto list = decode_body<std::vector<PassedCheckIn>>(body);
             list && !is_from_edge) {
    for (const PassedCheckIn& passed : *list) {
      note(now, passed.check_in);
      if (role() == Role::kRelay && passed.detours < kMaxDepth && unpassed_.size() < kMostUnpassed)
        unpassed_.try_emplace(passed.check_in.host, passed);
    }
  }
}

void Attendance::forget(NodeId peer) {
  servers_.erase(peer);
  limits_.erase(peer);
}

}  // namespace lockstep
