#include "core/control/log_exchange.h"

namespace lockstep {
namespace {

/// Several servers may each send this much unasked, which saves a round trip on every hop.
constexpr size_t kMostPushed = 4000;
/// To a server with an empty disk, whose feed waits for the log. The first whole copy serves.
constexpr size_t kMostPushedToEmpty = 24'000;
/// Another server is asked if nothing comes from the last for so long.
constexpr Duration kAskAnother = 600ms;
constexpr Duration kAskAgain = 1s;
/// However steadily its answer trickles in.
constexpr Duration kLongestAnswer = 20s;
constexpr Duration kWaitForProof = 3s;

struct Entries {
  std::vector<SignedEntry> entries;
  /// The length of the last one's change, if that is left to the Swarm.
  std::uint32_t left_out = 0;

  static auto fields(auto& self) { return std::tie(self.entries, self.left_out); }
};

}  // namespace

bool LogExchange::send_entries(LocalTime now, NodeId to, const Position& theirs, size_t room,
                               bool is_whole) {
  const std::span<const SignedEntry> lacking = log_.entries_after(theirs);
  const bool may_leave_out = !is_whole && lacking.size() < log_.entries().size();
  size_t count = 0;
  bool leaves_out = false;
  size_t bytes = 0;
  for (const SignedEntry& entry : lacking) {
    ++count;
    if (may_leave_out && entry.change.size() > kMostPushed) {
      const Digest change = entry.read_header().change;
      if (&entry == &lacking.back() && !swarm_.holds(change) && !swarm_.is_fetching(now))
        swarm_.hold(entry.change, change);
      leaves_out = swarm_.holds(change);
      if (leaves_out) break;
    }
    bytes += entry.header.size() + entry.change.size();
    if (bytes > room) return false;
  }
  // The copy of the log keeps the entries alive.
  const auto write = [log = log_, sent = lacking.first(count), leaves_out] {
    Entries letter{{sent.begin(), sent.end() - (leaves_out ? 1 : 0)}};
    if (leaves_out) {
      const SignedEntry& last = sent.back();
      letter.entries.push_back(
          {last.header, {}, last.author, last.signature, last.ballot, last.votes});
      letter.left_out = static_cast<std::uint32_t>(last.change.size());
    }
    return encode_body(letter);
  };
  const auto post = [this, to](LocalTime at, Bytes letter) {
    peers_[to].awaits_entries = false;
    around_.courier.post(at, to, Letter::kEntries, std::move(letter));
  };
  peers_[to].awaits_entries = true;
  if (bytes > kMostPushedToEmpty) {
    around_.aside.run(now, write, post);
  } else {
    post(now, write());
  }
  return true;
}

void LogExchange::take_entries(LocalTime now, NodeId from, ByteView body) {
  Entries letter = decode_body<Entries>(body).value_or(Entries{});
  if (letter.entries.empty()) return;
  SignedEntry& last = letter.entries.back();
  SignedEntry unfinished = letter.left_out > 0 ? last : SignedEntry{};
  if (const auto& voted_for = voter_.accepted(); voted_for && voted_for->header == last.header) {
    last.change = voted_for->change;
  } else if (letter.left_out > 0) {
    letter.entries.pop_back();
  }
  take_(now, std::move(letter.entries),
        [this, from, unfinished, length = letter.left_out, before = log_.position()](LocalTime at) {
          if (length > 0) fetch_change(at, from, unfinished, length);
          if (log_.position() != before) asked_at_ = peers_[from].asked_at = kLongAgo;
        });
}

void LogExchange::fetch_change(LocalTime now, NodeId from, SignedEntry entry, size_t length) {
  const EntryHeader header = entry.read_header();
  if (length > DecisionLog::kMostBytes || entry.header == awaited_.header ||
      header.place.hash != log_.position().hash ||
      !entry.is_certified(log_.keepers(), around_.links.credentials())) {
    return;
  }
  awaited_ = std::move(entry);
  swarm_.fetch(now, header.change, length, from);
}

bool LogExchange::handle_message(LocalTime now, const Peer& from, ByteView message) {
  const Bytes* change =
      from.role() == Role::kEdge ? nullptr : swarm_.handle_message(now, from.id, message);
  if (change == nullptr) return false;
  std::vector entries{awaited_};
  entries.front().change = *change;
  take_(now, std::move(entries), {});
  return true;
}

void LogExchange::review(LocalTime now, const Peer& peer) {
  const std::optional<Gossip::Word> word = around_.gossip.word_of(peer);
  if (peer.role() == Role::kEdge) return;
  const Position theirs = word.value_or(Gossip::Word{}).position;
  Contact& contact = peers_[peer.id];
  if (std::max(theirs, log_.position()) < shown_head_ &&
      std::exchange(contact.shown, shown_head_) != shown_head_) {
    around_.courier.send(now, peer.id, Letter::kProofOfLog, shown_);
  }
  const bool may_have_strayed = log_.is_kept_here_alone() && theirs.has_keepers &&
                                theirs.generation == log_.position().generation &&
                                !log_.contains(theirs);
  if (theirs < log_.position() && !may_have_strayed) {
    const bool is_empty = theirs.index == 0 && (word || peer.role() == Role::kSource);
    if (contact.pushed != log_.position() &&
        send_entries(now, peer.id, theirs, is_empty ? kMostPushedToEmpty : kMostPushed, false)) {
      contact.pushed = log_.position();
    }
    return;
  }
  const bool is_being_answered = around_.courier.is_receiving(now, asked_, Letter::kEntries);
  if (theirs == log_.position() || swarm_.is_fetching(now) || now < contact.asked_at + kAskAgain ||
      now < asked_at_ + (is_being_answered ? kLongestAnswer : kAskAnother) ||
      around_.courier.is_receiving(now, peer.id, Letter::kEntries)) {
    return;
  }
  asked_ = peer.id;
  asked_at_ = contact.asked_at = now;
  // One false slice spoils a Swarm's work, and then one server is asked for the whole.
  const bool has_swarm_failed = awaited_.read_header().place.hash == log_.position().hash;
  around_.courier.send(now, peer.id, Letter::kAskEntries, log_.position(), has_swarm_failed);
}

void LogExchange::handle_letter(LocalTime now, const Peer& from, Letter kind, ByteView body) {
  if (!peers_[from.id].letters.allow(now)) return;
  const bool is_from_edge = from.role() == Role::kEdge;
  if (kind == Letter::kAskEntries && !is_from_edge) {
    const auto asked = decode_body<std::tuple<Position, bool>>(body);
    if (!asked || peers_[from.id].awaits_entries ||
        around_.courier.is_sending(from.id, Letter::kEntries))
      return;
    const auto& [theirs, is_whole] = *asked;
    send_entries(now, from.id, theirs, DecisionLog::kMostBytes, is_whole);
  } else if (kind == Letter::kEntries && !is_from_edge) {
    take_entries(now, from.id, body);
  } else if (kind == Letter::kAskView && is_from_edge) {
    if (auto question = decode_body<ViewQuestion>(body))
      answer_edge(now, from, *std::move(question));
  } else if (kind == Letter::kProofOfLog) {
    take_proof(body);
  }
}

void LogExchange::take_proof(ByteView body) {
  auto proof = decode_body<std::vector<SignedEntry>>(body).value_or(std::vector<SignedEntry>{});
  if (proof.empty()) return;
  const Position head = proof.back().position();
  const bool is_higher = head > std::max(shown_head_, log_.position());
  const bool tells_of_rights = head.edition > 0 && !log_with_rights_;
  if ((!is_higher && !tells_of_rights) || !is_proof_of_head(proof, around_.links.credentials()))
    return;
  if (tells_of_rights) log_with_rights_ = proof.front().position();
  if (!is_higher) return;
  shown_ = std::move(proof);
  shown_head_ = head;
}

bool LogExchange::knows_of_other_rights() const {
  const Position& own = log_.position();
  return log_with_rights_ && (own.edition == 0 || (log_with_rights_->generation >= own.generation &&
                                                   !log_.contains(*log_with_rights_)));
}

bool LogExchange::awaits_proof(LocalTime now) {
  bool awaits = false;
  for (const Peer* peer : around_.links.peers()) {
    const Position theirs = around_.gossip.word_of(*peer).value_or(Gossip::Word{}).position;
    if (peer->role() != Role::kEdge || !theirs.has_keepers ||
        theirs <= std::max(shown_head_, log_.position())) {
      continue;
    }
    LocalTime& since = peers_[peer->id].ahead_since;
    since = std::min(since, now);
    awaits |= now < since + kWaitForProof;
  }
  return awaits;
}

void LogExchange::answer_edge(LocalTime now, const Peer& edge, ViewQuestion question) {
  if (log_.entries().empty()) return;
  if (views_ && views_->log.position() == log_.position()) {
    if (views_->views) return send_view(now, edge, question, *views_);
    views_->questions[edge.id] = std::move(question);
    return;
  }
  std::shared_ptr<HeadsViews> former =
      std::exchange(views_, std::make_shared<HeadsViews>(HeadsViews{log_, log_.proof_of_head()}));
  views_->questions[edge.id] = std::move(question);
  const auto answer = [this, head = views_](LocalTime at, Views views) {
    head->views = std::move(views);
    for (const auto& [id, asked] : std::exchange(head->questions, {})) {
      if (const Peer* peer = around_.links.find(id)) send_view(at, *peer, asked, *head);
    }
  };
  around_.aside.run(now, [log = log_] { return Views(log.facts()); }, answer);
  around_.aside.drop(std::move(former));
}

void LogExchange::send_view(LocalTime now, const Peer& edge, const ViewQuestion& question,
                            const HeadsViews& head) {
  const Views& views = head.views.value();
  const std::vector<SignedEntry>& proof = head.proof;
  View view{.outline = views.outline_for(key_name(edge.name())),
            .is_other_branch = !head.log.contains(question.head)};
  const auto held = std::ranges::find(proof, question.charter, &SignedEntry::hash);
  view.follows_charter = held != proof.end() && std::next(held) != proof.end();
  view.proof.assign(view.follows_charter ? std::next(held) : proof.begin(), proof.end());
  std::set<std::uint64_t> known(question.pieces.begin(), question.pieces.end());
  for (const Digest& name : view.outline.pieces()) {
    if (known.insert(short_name(name)).second) view.pieces.push_back({views.piece(name)});
  }
  around_.courier.send(now, edge.id, Letter::kView, view);
}

void LogExchange::tick(LocalTime now) {
  swarm_.tick(now);
  std::vector<const Peer*> servers = around_.live_servers(now);
  // The one that was asked longest ago comes first, so that none can keep the others from being
  // asked.
  std::ranges::stable_sort(servers, {},
                           [this](const Peer* peer) { return peers_[peer->id].asked_at; });
  for (const Peer* peer : servers) review(now, *peer);
}

}  // namespace lockstep
