#include "core/feed/stream.h"

#include <set>

#include "core/base/prefetch.h"

namespace lockstep {
namespace {

/// The supplier of a symbol that no one node answers for.
constexpr NodeId kNobody{};
/// An edge cannot tell a source that signs wrongly from a relay that alters frames. So a server
/// checks one frame in so many that the link has proved, and names such a source itself.
constexpr int kCheckOneIn = 64;

}  // namespace

Stream::Stream(SignedEpoch signed_epoch, FrameListener& listener)
    : signed_epoch_(std::move(signed_epoch)),
      tag_(tag_of(signed_epoch_.epoch())),
      signer_(signed_epoch_.epoch_start.body.source.id()),
      key_(signed_epoch_.epoch_start.body.source.key),
      listener_(listener),
      slots_(signed_epoch_.beacon.body.oldest_seq),
      held_(slots_.begin_seq()),
      bytes_(slots_.begin_seq()),
      whole_before_(slots_.begin_seq()) {}

void Stream::wind_up(LocalTime now) {
  const Duration latency = std::min<Duration>(signed_epoch_.beacon.body.latency, kMaxLatency);
  void_from_ = std::min(void_from_, now + latency);
  is_void_ = now >= void_from_;
}

void Stream::follow(LocalTime now, const Signed<Beacon>& beacon) {
  const Beacon before = std::exchange(signed_epoch_.beacon, beacon).body;
  drop_before(beacon.body.oldest_seq);
  if (beacon.body.next_frame > before.next_frame) {
    reject_unending(now, before.next_seq, beacon.body.next_seq);
  }
}

void Stream::drop_before(Seq seq) {
  slots_.drop_before(seq);
  held_.drop_before(seq);
  bytes_.drop_before(seq);
  holes_.erase(holes_.begin(), std::ranges::lower_bound(holes_, seq));
  decoder_.drop_before(seq);
  suspects_.erase(suspects_.begin(), suspects_.lower_bound(seq));
}

bool Stream::in_window(Seq seq) const {
  // Room for the largest frame and for two seconds without a beacon.
  const Beacon& beacon = signed_epoch_.beacon.body;
  const auto ahead = static_cast<Seq>((kMaxFrameBytes + (2 * beacon.bits_per_second / 8)) /
                                      static_cast<double>(symbol_bytes()));
  return !is_own_ && seq >= begin_seq() && seq < beacon.next_seq + ahead &&
         seq < begin_seq() + kMaxWindow;
}

void Stream::extend_to(Seq end) {
  for (Seq seq = end_seq(); seq < end; ++seq) holes_.push_back(seq);
  slots_.extend_to(end);
  held_.extend_to(end);
  bytes_.reuse_to(end);
  if (const Bytes* buffer = bytes_.to_be_reused(1)) prefetch(buffer->data(), buffer->capacity());
}

bool Stream::store(NodeId supplier, Seq seq, ByteView symbol) {
  Reader reader(symbol);
  const auto header = SymbolHeader::read(reader, signed_epoch_.beacon.body.time);
  const size_t size = SymbolHeader::kBytes + header.payload_bytes;
  // A frame can be cut in only one way, so its signed start settles the place of every symbol.
  const bool is_cut_right =
      header.last ? header.payload_bytes > 0 && size <= symbol_bytes() : size == symbol_bytes();
  if (!reader.ok() || size > symbol.size() || !is_cut_right) return false;

  if (seq >= end_seq()) {
    extend_to(seq + 1);
    holes_.pop_back();
  } else if (const auto hole = std::ranges::lower_bound(holes_, seq);
             hole != holes_.end() && *hole == seq) {
    holes_.erase(hole);
  }
  slots_[seq] = {.capture = header.capture,
                 .supplier = supplier,
                 .latency = header.latency,
                 .size = static_cast<std::uint16_t>(size),
                 .index = header.index,
                 .last = header.last,
                 .keyframe = header.keyframe};
  bytes_[seq].reserve(symbol_bytes());
  bytes_[seq].assign(symbol.data(), symbol.data() + size);
  ++stored_;
  // A forged stamp far ahead would make every honest supplier look starved.
  if (header.capture < signed_epoch_.beacon.body.time + 2s) {
    newest_capture_ = std::max(newest_capture_, header.capture);
  }
  return true;
}

void Stream::append(ByteView symbol) {
  const Seq seq = end_seq();
  if (store(kNobody, seq, symbol)) slots_[seq].verified = true;
}

void Stream::append(const Frame& frame, FrameStart start, ByteView bytes, bool is_end) {
  Bytes symbol;
  if (!bytes.empty()) symbol.reserve(symbol_bytes());
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), symbol_bytes() - SymbolHeader::kBytes);
    symbol.clear();
    Writer writer(symbol);
    SymbolHeader{.payload_bytes = static_cast<std::uint16_t>(size),
                 .last = is_end && size == bytes.size(),
                 .keyframe = start.keyframe,
                 .index = static_cast<std::uint16_t>(end_seq() - start.seq),
                 .capture = frame.capture,
                 .latency = to_millis16(frame.latency)}
        .write(writer);
    writer.raw(bytes.first(size));
    append(symbol);
    bytes = bytes.subspan(size);
  }
}

void Stream::add_symbol(const Delivery& delivery, Seq seq, ByteView symbol) {
  if (!in_window(seq)) return;
  if (is_contradicted(delivery.from, seq, symbol)) return blame(delivery.now, delivery.from);
  note_supplier(delivery.from);
  if (delivery.from != signer_ && find(seq) == nullptr) note_foreign(seq);
  accept(delivery, seq, symbol);
  accept_solved(delivery);
}

void Stream::add_parity(const Delivery& delivery, std::span<const Seq> members, std::uint8_t row,
                        ByteView parity) {
  if (members.empty() || !in_window(members.front()) || !in_window(members.back()) ||
      parity.size() > symbol_bytes() ||
      std::ranges::all_of(members, [this](Seq seq) { return find(seq) != nullptr; })) {
    return;
  }
  extend_to(members.back() + 1);
  note_supplier(delivery.from);
  // Parity carries a wrong symbol's error into every symbol that it helps to rebuild.
  if (delivery.from != signer_ || members.front() < foreign_before_) note_foreign(members.back());
  ParityDecoder::Equation equation{.sum = Bytes(symbol_bytes())};
  std::ranges::copy(parity, equation.sum.begin());
  for (size_t rank = 0; rank < members.size(); ++rank) {
    const std::uint8_t factor = parity_coefficient(row, rank);
    if (find(members[rank]) != nullptr) {
      add_multiple(equation.sum, factor, symbol(members[rank]));
    } else {
      equation.terms.push_back({members[rank], factor});
    }
  }
  decoder_.add(std::move(equation));
  accept_solved(delivery);
}

bool Stream::is_contradicted(NodeId supplier, Seq seq, ByteView offered) const {
  const Slot* slot = find(seq);
  if (slot == nullptr || (!slot->verified && slot->supplier != supplier)) return false;
  const ByteView payload = symbol(seq).subspan(SymbolHeader::kBytes);
  return offered.size() < slot->size ||
         !std::ranges::equal(payload, offered.subspan(SymbolHeader::kBytes, payload.size()));
}

void Stream::note_supplier(NodeId supplier) {
  const NodeId last = std::exchange(last_supplier_, supplier);
  if (last != supplier && last != kNobody) mixed_before_ = end_seq() + kMaxGroupSpan;
}

void Stream::note_foreign(Seq seq) { foreign_before_ = std::max(end_seq(), seq + 1); }

Proof Stream::choose_proof(Seq first) {
  if (listener_.role() == Role::kEdge || first < foreign_before_ || signer_has_erred_)
    return Proof::kSignature;
  if (unchecked_left_-- > 0) return Proof::kLink;
  unchecked_left_ = kCheckOneIn - 1;
  return Proof::kSignature;
}

void Stream::accept_solved(const Delivery& delivery) {
  while (const auto solved = decoder_.take_solved()) {
    const Seq seq = solved->terms.front().seq;
    accept({delivery.now, seq < mixed_before_ ? kNobody : delivery.from}, seq, solved->sum);
  }
}

void Stream::accept(const Delivery& delivery, Seq seq, ByteView symbol) {
  if (find(seq) != nullptr) return;
  if (!store(delivery.from, seq, symbol)) {
    if (delivery.from == kNobody) {
      listener_.frame_spoiled(delivery.now);
    } else {
      blame(delivery.now, delivery.from);
    }
    return;
  }
  decoder_.substitute(seq, this->symbol(seq));

  const Seq first = seq - slots_[seq].index;
  const Seq end = held_.contains(first) ? first + ++held_[first] : first;
  // Symbols that do not fit together would leave a frame unfinished with no hole to ask for.
  if (!follows(seq) || !follows(seq + 1)) {
    reject(delivery.now, seq - 1, seq + 2);
  } else if (const Slot* last = find(end - 1); end > first && last != nullptr && last->last) {
    assemble(delivery, first, end);
  }
}

bool Stream::follows(Seq seq) const {
  const Slot* before = find(seq - 1);
  const Slot* slot = find(seq);
  return before == nullptr || slot == nullptr ||
         slot->index == (before->last ? 0 : before->index + 1);
}

void Stream::assemble(const Delivery& delivery, Seq first, Seq end) {
  const Proof proof = choose_proof(first);
  if (proof == Proof::kLink && listener_.role() == Role::kRelay) {
    note_verified(delivery.now, first, end, slots_[first].capture);
    return;
  }
  Bytes sealed;
  sealed.reserve((end - first) * symbol_bytes());
  for (Seq seq = first; seq < end; ++seq) {
    if (find(seq) != nullptr) Writer(sealed).raw(symbol(seq).subspan(SymbolHeader::kBytes));
  }
  const FrameStart start{first, slots_[first].keyframe};
  const FramePtr frame = open_frame(sealed, start, signed_epoch_.epoch_start.body, key_, proof);
  if (!frame || !agrees_with(*frame, first, end)) {
    signer_has_erred_ |= first >= foreign_before_;
    reject(delivery.now, first, end);
    return;
  }
  note_verified(delivery.now, first, end, frame->capture);
  listener_.frame_verified(delivery.now, frame);
}

void Stream::note_verified(LocalTime now, Seq first, Seq end, FeedTime capture) {
  for (Seq seq = first; seq < end; ++seq) slots_[seq].verified = true;
  newest_verified_ = std::max(newest_verified_, capture);
  judge_suspects(now, first, end);
}

bool Stream::agrees_with(const Frame& frame, Seq first, Seq end) const {
  for (Seq seq = first; seq < end; ++seq) {
    const Slot* slot = find(seq);
    if (slot == nullptr || slot->latency != frame.latency ||
        slot->keyframe != slots_[first].keyframe ||
        std::chrono::abs(slot->capture - frame.capture) >= 1us) {
      return false;
    }
  }
  return true;
}

void Stream::judge_suspects(LocalTime now, Seq first, Seq end) {
  for (auto suspect = suspects_.lower_bound(first);
       suspect != suspects_.end() && suspect->first < end; suspect = suspects_.erase(suspect)) {
    if (suspect->second.digest != digest_of(symbol(suspect->first))) {
      blame(now, suspect->second.supplier);
    }
  }
}

// Symbols that fit together but never make a frame would leave nothing to ask for, and no blame.
void Stream::reject_unending(LocalTime now, Seq begun, Seq end) {
  Seq first = std::max({whole_before_, begin_seq(), verified_before_});
  while (find(first) != nullptr && slots_[first].verified) ++first;
  verified_before_ = first;
  Seq seq = first;
  while (seq < end && find(seq) != nullptr && !slots_[seq].verified) ++seq;
  if (first < begun && (seq == end || find(seq) != nullptr)) reject(now, first, seq);
}

void Stream::reject(LocalTime now, Seq first, Seq end) {
  std::set<NodeId> suppliers;
  for (Seq seq = first; seq < end; ++seq) {
    const Slot* slot = find(seq);
    if (slot == nullptr || slot->verified) continue;
    suppliers.insert(slot->supplier);
    if (slot->supplier != kNobody)
      suspects_.try_emplace(seq, Suspect{slot->supplier, digest_of(symbol(seq))});
    discard(seq);
  }
  decoder_.clear();
  newest_capture_ = newest_verified_;
  if (suppliers.size() == 1 && !suppliers.contains(kNobody)) {
    suspects_.erase(suspects_.lower_bound(first), suspects_.lower_bound(end));
    blame(now, *suppliers.begin());
  } else {
    listener_.frame_spoiled(now);
  }
}

// Whatever else it has sent would spoil later frames, one round trip at a time.
void Stream::blame(LocalTime now, NodeId supplier) {
  for (Seq seq = std::max(whole_before_, begin_seq()); seq < end_seq(); ++seq) {
    if (find(seq) != nullptr && !slots_[seq].verified && slots_[seq].supplier == supplier) {
      discard(seq);
    }
  }
  decoder_.clear();
  listener_.frame_rejected(now, supplier);
}

void Stream::discard(Seq seq) {
  if (const Seq first = seq - slots_[seq].index; held_.contains(first)) --held_[first];
  slots_[seq] = {};
  holes_.insert(std::ranges::lower_bound(holes_, seq), seq);
}

void Stream::expire(FeedTime now) {
  whole_before_ = std::max(whole_before_, begin_seq());
  for (Seq seq = whole_before_; seq < end_seq(); ++seq) {
    const Slot& slot = slots_[seq];
    if (!slot.verified) continue;
    // After a cut in the latency, the holes before a frame may be due later than it is.
    const FeedTime holes_due_by = slot.capture + std::max(slot.latency, whole_latency_);
    if (seq != whole_before_ && holes_due_by > now) break;
    whole_latency_ = slot.latency;
    whole_before_ = seq + 1;
    whole_until_ = slot.deadline();
  }
  holes_.erase(holes_.begin(), std::ranges::lower_bound(holes_, whole_before_));
  decoder_.drop_before(whole_before_);
}

Duration Stream::holes() const {
  const Beacon& beacon = signed_epoch_.beacon.body;
  const Seq wanted = holes_.size() + (std::max(beacon.next_seq, end_seq()) - end_seq());
  return from_seconds(8 * static_cast<double>(wanted * symbol_bytes()) /
                      std::max(beacon.bits_per_second, 1e3F));
}

std::vector<Seq> Stream::missing() const {
  std::vector<Seq> needed;
  std::ranges::copy_if(holes_, std::back_inserter(needed),
                       [this](Seq hole) { return !decoder_.covers(hole); });
  return needed;
}

}  // namespace lockstep
