#include "core/control/swarm.h"

#include "core/base/random.h"

namespace lockstep {
namespace {

constexpr size_t kSliceBytes = Courier::kSliceBytes;
/// Both fit in one packet.
constexpr size_t kMostRuns = 1024;
constexpr size_t kMostAsked = 256;
constexpr size_t kLeastAsked = 16;
/// A partner that takes longer is asked for less, so that a busy one holds nobody up.
constexpr Duration kPromptAnswer = 450ms;
constexpr Duration kLongestAnswer = 600ms;
constexpr Duration kStalled = 2s;
/// The last slices are asked of several partners, since each loss would cost a round trip.
constexpr size_t kLastSlices = 128;
constexpr size_t kCopiesOfLast = 3;

struct Stock {
  Digest digest{};
  Bytes runs;
  std::vector<std::uint32_t> wanted;
  std::uint32_t request = 0;
  /// The request of which all has now been sent.
  std::uint32_t answered = 0;

  static auto fields(auto& self) {
    return std::tie(self.digest, self.runs, self.wanted, self.request, self.answered);
  }
};

bool is_set(const Bytes& bits, size_t place) {
  return place / 8 < bits.size() && ((bits[place / 8] >> (place % 8)) & 1U) != 0;
}

}  // namespace

void Swarm::begin(const Digest& digest, bool is_held) {
  const size_t slices = (change_.size() / kSliceBytes) + 1;
  digest_ = digest;
  has_.assign(slices, is_held);
  times_asked_.assign(slices, 0);
  runs_.assign(kMostRuns / 8, is_held ? 0xff : 0);
  missing_ = is_held ? 0 : slices;
  partners_.clear();
  turns_.clear();
}

void Swarm::hold(Bytes change, const Digest& digest) {
  change_ = std::move(change);
  begin(digest, true);
}

void Swarm::fetch(LocalTime now, const Digest& digest, size_t bytes, NodeId holder) {
  change_.assign(bytes, 0);
  begin(digest, false);
  progress_at_ = now;
  partners_[holder].runs.assign(kMostRuns / 8, 0xff);
  tick(now);
}

bool Swarm::is_fetching(LocalTime now) const {
  return missing_ > 0 && now < progress_at_ + kStalled;
}

size_t Swarm::run_of(size_t slice) const { return slice / ((has_.size() / kMostRuns) + 1); }

void Swarm::ask(LocalTime now, NodeId id, Partner& partner, bool tells_anyway) {
  Stock stock{digest_, runs_};
  if (partner.asked.empty() && !partner.runs.empty()) {
    // Each server starts elsewhere, so that they have something to give each other.
    const size_t first = mix(mix(now.time_since_epoch().count() ^ static_cast<size_t>(id)) ^
                             static_cast<size_t>(around_.own().id())) %
                         has_.size();
    const size_t copies = missing_ <= kLastSlices ? kCopiesOfLast : 1;
    for (size_t step = 0; step < has_.size() && partner.asked.size() < partner.window; ++step) {
      const size_t slice = (first + step) % has_.size();
      if (has_[slice] || times_asked_[slice] >= copies || !is_set(partner.runs, run_of(slice)))
        continue;
      ++times_asked_[slice];
      partner.asked.push_back(static_cast<std::uint32_t>(slice));
    }
    partner.asked_at = now;
    stock.wanted = partner.asked;
    stock.request = ++partner.request;
  }
  if (tells_anyway || !stock.wanted.empty())
    around_.links.send(now, id, encode_message(ControlMessage::kStock, stock));
}

void Swarm::end_request(LocalTime now, Partner& partner) {
  if (now > partner.asked_at + kPromptAnswer) {
    partner.window = std::max(partner.window / 2, kLeastAsked);
  } else if (partner.asked.size() == partner.window) {
    partner.window = std::min(partner.window * 2, kMostAsked);
  }
  for (const std::uint32_t slice : std::exchange(partner.asked, {})) --times_asked_[slice];
}

void Swarm::serve(LocalTime now) {
  while (!turns_.empty() && around_.courier.take_room_for_slice(now)) {
    const NodeId id = turns_.front();
    turns_.pop_front();
    Partner& partner = partners_.at(id);
    const std::uint32_t slice = partner.owed.back();
    partner.owed.pop_back();
    const ByteView rest = ByteView(change_).subspan(slice * kSliceBytes);
    const ByteView bytes = rest.first(std::min(rest.size(), kSliceBytes));
    around_.links.send(now, id,
                       encode_message(ControlMessage::kSliceOfChange, digest_, slice,
                                      Bytes(bytes.begin(), bytes.end())));
    if (partner.owed.empty()) {
      const Stock stock{.digest = digest_, .runs = runs_, .answered = partner.their_request};
      around_.links.send(now, id, encode_message(ControlMessage::kStock, stock));
    } else {
      turns_.push_back(id);
    }
  }
}

bool Swarm::take_slice(LocalTime now, ByteView body) {
  const auto read = decode_body<std::tuple<Digest, std::uint32_t, Bytes>>(body);
  if (!read) return false;
  const auto& [digest, slice, bytes] = *read;
  if (digest != digest_ || slice >= has_.size() || has_[slice]) return false;
  const MutableBytes rest = MutableBytes(change_).subspan(slice * kSliceBytes);
  if (bytes.size() != std::min(rest.size(), kSliceBytes)) return false;
  std::ranges::copy(bytes, rest.begin());
  has_[slice] = true;
  progress_at_ = now;
  const size_t run = run_of(slice);
  const auto slices = std::ranges::equal_range(std::views::iota(size_t{0}, has_.size()), run, {},
                                               std::bind_front(&Swarm::run_of, this));
  if (std::ranges::all_of(slices, [this](size_t one) { return has_[one]; }))
    runs_[run / 8] |= 1U << (run % 8);
  if (--missing_ == 0 && digest_of(change_) != digest_) hold({}, {});
  return holds(digest);
}

const Bytes* Swarm::handle_message(LocalTime now, NodeId from, ByteView message) {
  if (ControlMessage{message[0]} == ControlMessage::kSliceOfChange)
    return take_slice(now, message.subspan(1)) ? &change_ : nullptr;
  std::optional<Stock> stock = decode_body<Stock>(message.subspan(1));
  if (!stock || stock->digest != digest_) return nullptr;
  Partner& partner = partners_[from];
  partner.runs = std::move(stock->runs);
  std::erase_if(stock->wanted,
                [this](size_t slice) { return slice >= has_.size() || !has_[slice]; });
  if (!stock->wanted.empty()) {
    if (partner.owed.empty()) turns_.push_back(from);
    partner.owed = std::move(stock->wanted);
    partner.their_request = stock->request;
  } else if (missing_ == 0 && stock->request > 0) {
    around_.links.send(now, from, encode_message(ControlMessage::kStock, Stock{digest_, runs_}));
  }
  serve(now);
  if (stock->answered == partner.request && !partner.asked.empty()) end_request(now, partner);
  if (is_fetching(now)) ask(now, from, partner, false);
  return nullptr;
}

void Swarm::tick(LocalTime now) {
  serve(now);
  if (!is_fetching(now)) return;
  for (auto& [id, partner] : partners_) {
    if (!partner.asked.empty() && now > partner.asked_at + kLongestAnswer)
      end_request(now, partner);
  }
  for (const Peer* peer : around_.live_servers(now)) ask(now, peer->id, partners_[peer->id], true);
}

}  // namespace lockstep
