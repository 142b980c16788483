#include "core/control/own_view.h"

namespace lockstep {
namespace {

constexpr Duration kAskAnother = 500ms;
constexpr Duration kAskAgain = 1s;
constexpr Duration kWaitForRelays = 2s;
constexpr Duration kAskForWord = 50ms;
/// A server that claims to be further, and never proves it, holds up a start for no longer.
constexpr Duration kLongestFetch = 5s;
/// A server that is merely behind catches up sooner.
constexpr Duration kBeforeGoingBack = 10s;
/// A shorter silence leaves time to hear of a switch, which is given 3 s before.
constexpr Duration kAloneAfter = 2s;

}  // namespace

bool is_proof_of_head(std::span<const SignedEntry> proof, const Credentials& ours) {
  EntryHeader last;
  for (const SignedEntry& entry : proof) {
    EntryHeader header = entry.read_header();
    const bool follows =
        last.place.index == 0 ||
        (header.place.index > last.place.index && header.place.generation == last.place.generation);
    if (!follows || !entry.is_certified(last.keepers, ours)) return false;
    last = std::move(header);
  }
  return last.place.index > 0;
}

void OwnView::restore(ByteView saved) {
  StoredLog stored = StoredLog::read(saved);
  if (!copy_) std::tie(copy_, copy_of_) = std::tie(stored.copy, stored.copy_of);
  std::optional<View> view = completed(std::move(stored.view), {});
  if (view && position_.index == 0) adopt(*std::move(view));
}

DecisionLog::Merged StoredLog::merge_into(DecisionLog& log) const {
  if (log.entries().empty() && log.authority() == authority) log.resume(entries, implied);
  return log.merge(entries);
}

FactMap View::facts() const {
  FactMap facts;
  for (const Piece& piece : pieces)
    facts.apply(unpack<std::vector<Edit>>(piece.edits).value_or(std::vector<Edit>{}));
  return facts;
}

Digest OwnView::charter() const {
  const std::vector<SignedEntry>& proof = view_.proof;
  return proof.empty() ? Digest{} : proof[std::max<size_t>(proof.size(), 2) - 2].hash();
}

std::optional<View> OwnView::completed(View view, const Digest& charter) const {
  if (std::exchange(view.follows_charter, false)) {
    const auto last = std::ranges::find(view_.proof, charter, &SignedEntry::hash);
    if (last == view_.proof.end()) return std::nullopt;
    view.proof.insert(view.proof.begin(), view_.proof.begin(), std::next(last));
  }
  if (!is_proof_of_head(view.proof, around_.links.credentials()) ||
      view.outline.root(key_name(around_.own().name)) != view.proof.back().read_header().views) {
    return std::nullopt;
  }
  std::map<Digest, const View::Piece*> at_hand;
  const std::vector<View::Piece> sent = std::exchange(view.pieces, {});
  for (const auto* pieces : {&sent, &view_.pieces}) {
    for (const View::Piece& piece : *pieces) at_hand[digest_of(piece.edits)] = &piece;
  }
  for (const Digest& name : view.outline.pieces()) {
    if (!at_hand.contains(name)) return std::nullopt;
    view.pieces.push_back(*at_hand[name]);
  }
  return view;
}

bool OwnView::is_voted_on_from_here(const View& view) const {
  if (view.position().generation > position_.generation) return true;
  if (!position_.has_keepers) return false;
  const std::vector<Keeper> keepers = view_.proof.back().read_header().keepers;
  for (auto entry = view.proof.rbegin(); std::next(entry) != view.proof.rend(); ++entry) {
    if (entry->read_header().is_unvoted) return false;
    if (std::next(entry)->read_header().keepers == keepers) return true;
  }
  return false;
}

size_t OwnView::standing_by(LocalTime now, const Position& position) const {
  return std::ranges::count_if(around_.live_servers(now), [&](const Peer* peer) {
    const auto known = servers_.find(peer->id);
    return known != servers_.end() && known->second.position == position;
  });
}

bool OwnView::is_wanted(LocalTime now, const Position& position) const {
  if (position >= position_ || position.index == 0) return position > position_;
  const auto stays = [&](const auto& known) {
    return known.second.position == position && now > known.second.since + kBeforeGoingBack;
  };
  return std::ranges::any_of(servers_, stays) &&
         standing_by(now, position) > 2 * standing_by(now, position_);
}

bool OwnView::is_lost_for(const View& lower) const {
  const std::vector<Keeper> theirs = lower.proof.back().read_header().keepers;
  return std::ranges::all_of(view_.proof.back().read_header().keepers, [&](const Keeper& keeper) {
    const auto known = servers_.find(keeper.id());
    const auto same = std::ranges::find(theirs, keeper.name, &Keeper::name);
    // A voting key is lost with the disk.
    if (same != theirs.end() && same->has_key()) return same->voting_key != keeper.voting_key;
    return around_.revocations.covers(keeper.name, keeper.issued) ||
           (known != servers_.end() && known->second.position == lower.position());
  });
}

bool OwnView::replaces_own(LocalTime now, const View& lower) const {
  const Position position = lower.position();
  if (!position_.has_keepers) return true;
  // Servers that were cut off at the first command have lost nothing. They have yet to get it.
  const auto has_lost_it = [&](const Keeper& keeper) {
    const auto known = servers_.find(keeper.id());
    return around_.revocations.covers(keeper.name, keeper.issued) ||
           (keeper.has_key() && known != servers_.end() && known->second.position == position);
  };
  if (!position.has_keepers &&
      std::ranges::none_of(view_.proof.back().read_header().keepers, has_lost_it)) {
    return false;
  }
  if (!position.has_keepers || position.generation < position_.generation) {
    // Every disk is lost, and a source has begun again. Files from before the loss decide nothing.
    const bool has_later_file = position_.generation == 0 && position.edition > position_.edition;
    if ((position.has_keepers || has_later_file) && is_lost_for(lower)) return true;
    return std::ranges::any_of(servers_, [&](const auto& known) {
      const Peer* peer = around_.links.find(known.first);
      return peer != nullptr && peer->role() == Role::kSource &&
             known.second.position == position && known.second.has_moved;
    });
  }
  const auto is_new_bootstrap = [this](const SignedEntry& entry) {
    return entry.read_header().is_unvoted &&
           std::ranges::count(view_.proof, entry.header, &SignedEntry::header) == 0;
  };
  // What a lone keeper has confirmed is at every server.
  const bool is_unconfirmed =
      view_.proof.back().read_header().keepers.size() == 1 && standing_by(now, position) > 1;
  return position.index >= position_.index || is_unconfirmed ||
         std::ranges::any_of(lower.proof, is_new_bootstrap);
}

void OwnView::review(LocalTime now, const Peer& peer) {
  const std::optional<Gossip::Word> word = around_.gossip.word_of(peer);
  if (!word || peer.role() == Role::kEdge) return;
  Server& server = servers_[peer.id];
  const Position& theirs = word->position;
  if (server.position != theirs) {
    // An emptied server may swap its entry for another server's of the same file, and has not
    // begun again by that.
    server.has_moved |= server.position && (server.position->rank() != theirs.rank() ||
                                            server.position->index != theirs.index);
    server.position = theirs;
    server.since = now;
    server.asked_at = kLongAgo;
  }
  if (server.first_lacked <= position_) {
    server.first_lacked = theirs;
    server.level_as_of = std::exchange(server.lacked_since, server.since);
  }
  Courier& courier = around_.courier;
  // A server that is behind from the first moment of a link may have an old or empty disk.
  const bool is_new = !server.has_moved;
  if (copy_ && peer.role() == Role::kSource && (is_new || server.was_given_copy) &&
      theirs < copy_->head && (copy_of_ == peer.name() || copy_->head >= position_) &&
      (!std::exchange(server.was_given_copy, true) ||
       courier.has_failed(peer.id, Letter::kSealedLog))) {
    courier.send(now, peer.id, Letter::kSealedLog, *copy_);
  }
  const bool lacks_rights = theirs.edition == 0 && position_.edition > 0;
  if ((lacks_rights || (is_new && theirs < position_)) &&
      !std::exchange(server.was_shown_proof, true)) {
    courier.send(now, peer.id, Letter::kProofOfLog, view_.proof);
  }

  // A source often has an entry first, and its uplink is the scarcest.
  const auto may_bring_it = [this](const Peer* other) {
    const auto known = servers_.find(other->id);
    return other->role() == Role::kRelay && known != servers_.end() &&
           known->second.position >= position_;
  };
  if (peer.role() == Role::kSource && now < server.lacked_since + kWaitForRelays &&
      server.has_moved && std::ranges::any_of(around_.live_servers(now), may_bring_it)) {
    return;
  }
  const bool is_being_answered = courier.is_receiving(now, asked_, Letter::kView);
  if (!is_wanted(now, theirs) || (offer_ && offer_->position() == theirs) ||
      now < server.asked_at + kAskAgain || courier.is_receiving(now, peer.id, Letter::kView) ||
      now < asked_at_ + (is_being_answered ? kLongestFetch : kAskAnother)) {
    return;
  }
  asked_ = peer.id;
  asked_at_ = server.asked_at = now;
  server.may_answer_until = now + 1min;
  ViewQuestion question{server.asked_after = charter(), {}, position_};
  std::ranges::transform(view_.outline.pieces(), std::back_inserter(question.pieces), short_name);
  courier.send(now, peer.id, Letter::kAskView, question);
}

void OwnView::keep_copy(SealedLog copy, const Peer& source) {
  for (size_t place = 0; copy_ && place < std::min(copy.volumes.size(), copy_->volumes.size());
       ++place) {
    SealedLog::Volume& volume = copy.volumes[place];
    if (volume.box.empty() && volume.digest == copy_->volumes[place].digest)
      volume = std::move(copy_->volumes[place]);
  }
  copy_ = std::move(copy);
  copy_of_ = source.name();
  has_changed_ = true;
}

void OwnView::handle_letter(LocalTime now, const Peer& from, Letter kind, ByteView body) {
  const auto server = servers_.find(from.id);
  if (server == servers_.end()) return;
  if (kind == Letter::kSealedLog && from.role() == Role::kSource) {
    if (auto copy = decode_body<SealedLog>(body)) keep_copy(*std::move(copy), from);
  }
  if (kind == Letter::kAskSealedLog && from.role() == Role::kSource && copy_ &&
      !around_.courier.is_sending(from.id, Letter::kSealedLog)) {
    around_.courier.send(now, from.id, Letter::kSealedLog, *copy_);
  }
  // An answer costs signatures to check, so none is taken unasked.
  if (kind != Letter::kView || now > server->second.may_answer_until) return;
  std::optional<View> view = decode_body<View>(body);
  if (view) view = completed(*std::move(view), server->second.asked_after);
  if (!view) return;
  asked_at_ = kLongAgo;
  offer_ = std::move(view);
  consider_offer(now);
}

void OwnView::consider_offer(LocalTime now) {
  if (!offer_) return;
  const Position offered = offer_->position();
  if (!is_wanted(now, offered)) return offer_.reset();
  if (offered < position_ && !replaces_own(now, *offer_)) return;
  if (position_.index == 0 || is_voted_on_from_here(*offer_) ||
      standing_by(now, offered) >= standing_by(now, position_)) {
    adopt(*std::exchange(offer_, std::nullopt));
  }
}

void OwnView::adopt(View view) {
  // Files from before there were keepers confirm nothing, and a new generation is meant.
  if (view.is_other_branch && position_.has_keepers &&
      view.position().generation <= position_.generation)
    lost_entry_ = position_.index;
  // A copy that a renewal has outdated must not become the latest again.
  if (copy_ && std::max(copy_->head, view.position()).generation < position_.generation)
    copy_.reset();
  view_ = std::move(view);
  position_ = view_.position();
  has_changed_ = true;
}

void OwnView::tick(LocalTime now) {
  std::vector<const Peer*> servers = around_.live_servers(now);
  // The one that was asked longest ago comes first, so that none can keep the others from being
  // asked.
  std::ranges::stable_sort(servers, {}, [this](const Peer* peer) {
    return servers_.contains(peer->id) ? servers_.at(peer->id).asked_at : kLongAgo;
  });
  for (const Peer* peer : servers) review(now, *peer);
  consider_offer(now);
}

bool OwnView::is_current(LocalTime now) {
  bool has_word = false;
  for (const auto& [id, server] : servers_) {
    // In a run of commands, each fetch is overtaken by the next entry.
    const bool keeps_up = server.position <= position_ || now < server.level_as_of + kAloneAfter;
    if (!keeps_up && now < server.since + kLongestFetch) return false;
    has_word |= server.position.has_value();
  }
  if (has_word) return true;
  for (const Peer* peer : around_.links.peers()) {
    if (peer->role() != Role::kEdge) around_.gossip.ask(now, *peer, kAskForWord);
  }
  return false;
}

LocalTime OwnView::out_of_touch_since(LocalTime now) {
  if (now < heard_at_ + kAskForWord) return alone_from_;
  if (heard_at_ != kLongAgo && now > heard_at_ + kAloneAfter) {
    alone_from_ = std::min(alone_from_, heard_at_);
    alone_until_ = now;
  }
  const bool has_word = around_.gossip.servers_word_at() >= alone_until_;
  for (const Peer* peer : around_.links.peers()) {
    if (peer->role() == Role::kEdge) continue;
    heard_at_ = std::max(heard_at_, peer->last_heard);
    if (!has_word && now < peer->last_heard + kAloneAfter)
      around_.gossip.ask(now, *peer, kAskForWord);
  }
  if (alone_from_ != kNever && has_word && is_current(now)) alone_from_ = kNever;
  return alone_from_;
}

}  // namespace lockstep
