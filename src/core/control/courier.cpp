#include "core/control/courier.h"

#include <algorithm>
#include <cmath>

#include "core/log/log.h"

namespace lockstep {
namespace {

struct Slice {
  Letter kind{};
  std::uint64_t letter = 0;
  std::uint32_t index = 0;
  std::uint32_t count = 0;
  /// A receipt has none.
  Bytes bytes;

  static auto fields(auto& self) {
    return std::tie(self.kind, self.letter, self.index, self.count, self.bytes);
  }
};

/// A letter of so few slices is not paced. A letter's last few are repeated before their receipts
/// can be due.
constexpr size_t kShort = 4;
constexpr size_t kLongestTail = 64;
constexpr Duration kRepeatShort = 150ms;
constexpr Duration kRepeatLong = 500ms;
/// Each receipt lets two more go, so a long letter doubles its pace with each round trip.
constexpr size_t kBurst = 32;
constexpr size_t kMostOut = 1024;
constexpr Duration kPatience = 8s;
constexpr double kFullPace = 45e6;
/// The change may be the one that makes room.
constexpr double kLeastPace = 1e6;
constexpr size_t kMostSlices = 2 * DecisionLog::kMostBytes / Courier::kSliceBytes;
constexpr size_t kMostSlicesFromSite = 2'000'000 / Courier::kSliceBytes;

}  // namespace

bool Courier::has_room_for(const Peer& from, Letter kind, size_t slices) const {
  if (slices > kMostSlices) return false;
  if (slices <= kMostSlicesFromSite || from.role() != Role::kEdge || is_operator(from.name()))
    return true;
  // Sites are many, so they give long copies of the log back one at a time.
  const auto is_anothers = [&](const auto& one) {
    const auto& [key, letter] = one;
    return key.first != from.id && key.second == kind && letter.count > kMostSlicesFromSite &&
           !letter.is_delivered;
  };
  return kind == Letter::kSealedLog && links_.credentials().certificate.role == Role::kSource &&
         std::ranges::none_of(in_, is_anothers);
}

void Courier::post(LocalTime now, NodeId to, Letter kind, Bytes body) {
  const size_t count = (body.size() / kSliceBytes) + 1;
  failed_.erase({to, kind});
  Outgoing& letter = out_[{to, kind}] = {.number = ++last_number_,
                                         .body = std::move(body),
                                         .is_received = std::vector<bool>(count),
                                         .progress_at = now};
  send_slices(now, {to, kind}, letter, kBurst);
}

void Courier::set_spare_bps(std::optional<double> bps) {
  // Repairs and keyframes need the other half.
  const double pace = bps ? std::clamp(*bps / 2, kLeastPace, kFullPace) : kFullPace;
  slowness_ = static_cast<int>(std::lround(kFullPace / pace));
}

bool Courier::take_room_for_slice(LocalTime now) {
  if (!slices_.allow(now)) return false;
  slices_.charge(slowness_ - 1);
  return true;
}

void Courier::send_slices(LocalTime now, const Key& key, Outgoing& letter, size_t most) {
  const size_t count = letter.is_received.size();
  const size_t last_few = std::clamp(count / 16, kShort, kLongestTail);
  const Duration repeat = count - letter.received <= last_few ? kRepeatShort : kRepeatLong;
  for (; most > 0; --most) {
    auto& sent = letter.sent;
    while (!sent.empty() && letter.is_received[sent.front().second]) sent.pop_front();
    const bool is_repeat = !sent.empty() && now >= sent.front().first + repeat;
    if (!is_repeat && (letter.next == count || letter.next - letter.received >= kMostOut)) return;
    // Views are short, but every edge wants one at once.
    if ((count > kShort || key.second == Letter::kView) && !take_room_for_slice(now)) return;
    const size_t index = is_repeat ? sent.front().second : letter.next++;
    if (is_repeat) sent.pop_front();
    sent.emplace_back(now, index);
    const ByteView rest = ByteView(letter.body).subspan(index * kSliceBytes);
    const ByteView bytes = rest.first(std::min(rest.size(), kSliceBytes));
    const Slice slice{key.second, letter.number, static_cast<std::uint32_t>(index),
                      static_cast<std::uint32_t>(count), Bytes(bytes.begin(), bytes.end())};
    links_.send(now, key.first, encode_message(ControlMessage::kSlice, slice));
  }
}

std::optional<Courier::Delivery> Courier::handle_message(LocalTime now, const Peer& from,
                                                         ByteView message) {
  std::optional<Slice> slice = decode_body<Slice>(message.subspan(1));
  if (!slice || slice->kind > kLastLetter || slice->index >= slice->count) return std::nullopt;
  const Key key{from.id, slice->kind};
  if (ControlMessage{message[0]} == ControlMessage::kSliceReceived) {
    const auto found = out_.find(key);
    if (found == out_.end()) return std::nullopt;
    Outgoing& letter = found->second;
    if (letter.number != slice->letter || slice->index >= letter.next ||
        letter.is_received[slice->index]) {
      return std::nullopt;
    }
    letter.is_received[slice->index] = true;
    letter.progress_at = now;
    if (++letter.received == letter.is_received.size()) {
      out_.erase(found);
    } else {
      send_slices(now, key, letter, 2);
    }
    return std::nullopt;
  }

  if (!has_room_for(from, slice->kind, slice->count)) return std::nullopt;
  Incoming& letter = in_[key];
  if (slice->letter > letter.number) letter = {slice->letter, slice->count};
  Bytes bytes = std::exchange(slice->bytes, {});
  links_.send(now, from.id, encode_message(ControlMessage::kSliceReceived, *slice));
  if (slice->letter != letter.number || slice->count != letter.count || letter.is_delivered ||
      !letter.slices.emplace(slice->index, std::move(bytes)).second) {
    return std::nullopt;
  }
  letter.progress_at = now;
  if (letter.slices.size() < letter.count) return std::nullopt;
  letter.is_delivered = true;
  Delivery delivery{slice->kind};
  for (const auto& [index, part] : std::exchange(letter.slices, {}))
    Writer(delivery.body).raw(part);
  return delivery;
}

bool Courier::is_receiving(LocalTime now, NodeId from, Letter kind) const {
  const auto found = in_.find({from, kind});
  return found != in_.end() && !found->second.is_delivered && now < found->second.progress_at + 1s;
}

void Courier::tick(LocalTime now) {
  for (const auto& [key, letter] : out_) {
    if (now > letter.progress_at + kPatience) failed_.insert(key);
  }
  std::erase_if(out_, [this](const auto& one) { return failed_.contains(one.first); });
  std::erase_if(in_,
                [now](const auto& one) { return now > one.second.progress_at + 2 * kPatience; });
  for (auto& [key, letter] : out_) send_slices(now, key, letter, kBurst);
}

void Courier::forget(NodeId peer) {
  const auto erase = [peer](auto& letters) {
    letters.erase(letters.lower_bound({peer, Letter{}}), letters.upper_bound({peer, kLastLetter}));
  };
  erase(out_);
  erase(in_);
  erase(failed_);
}

}  // namespace lockstep
