#include "core/control/control.h"

#include <fmt/format.h>

#include <ranges>

#include "core/control/plan_revocations.h"
#include "core/link/wire.h"

namespace lockstep {
namespace {

/// More than a right outlasts its match by.
constexpr Duration kLongestTail = 15s;
/// For a control that nobody waits for.
constexpr Duration kLongPatience = 30s;

UtcTime version_of(const std::optional<SealedPart>& part) {
  return part ? part->version : UtcTime{};
}

}  // namespace

Control::Control(Links& links, EventSink& events, const SecretSeed& seed, ControlHooks hooks)
    : hooks_(std::move(hooks)),
      courier_(links),
      gossip_(links, revoked_, std::bind_front(&Control::offer, this)),
      around_{links, courier_, gossip_, revoked_, hooks_, events, aside_},
      desk_(links, [this] { return decisions_->position(); }) {
  if (around_.own().role == Role::kEdge) {
    view_.emplace(around_);
    return;
  }
  replica_.emplace(around_, log_saving_, seed, [this](LocalTime now) {
    const Revision& revision = replica_->revision();
    note_fork(now, *revision.lost);
    history_ = revision.history;
    put_into_force(now, revision.decisions);
  });
}

void Control::finish_work(LocalTime now) {
  aside_.finish(now);
  advance(now);
}

Saving& Control::saving(Store store) {
  if (store == Store::kVotes) return replica_ ? replica_->voter().saving : no_votes_;
  return store == Store::kLog ? log_saving_ : revocations_saving_;
}

void Control::restore(LocalTime now, Stored saved) {
  auto& [records, log, votes] = saved;
  // A disk may be mended after the node has learned what is not on it.
  if (!revoked_.all().empty()) revocations_saving_.note_change();
  if (view_ && view_->position().index > 0) log_saving_.note_change();
  std::vector<ControlRecord> old_records;
  for (ControlRecord& record :
       decode<std::vector<ControlRecord>>(records).value_or(std::vector<ControlRecord>{})) {
    if (revoked_.is_news(record)) {
      offer(now, record);
    } else if (record.kind != RecordKind::kRevocation &&
               record.is_genuine(around_.links.credentials())) {
      old_records.push_back(std::move(record));
    }
  }
  if (replica_) {
    replica_->restore(now, std::move(log), std::move(votes), std::move(old_records));
  } else {
    // An edge forgets the other sites' rights, which it used to store.
    if (!old_records.empty()) revocations_saving_.note_change();
    view_->restore(log);
  }
  advance(now);
}

std::function<Bytes()> Control::take_unsaved(Store store) {
  if ((replica_ && replica_->is_restoring()) || !saving(store).take()) return {};
  if (store == Store::kVotes) return [votes = replica_->voter().save()] { return votes; };
  if (store == Store::kLog) {
    StoredLog stored = replica_ ? StoredLog{} : view_->stored();
    stored.set = around_.links.feed();
    stored.authority = around_.links.credentials().authority;
    if (!replica_) return [stored = std::move(stored)] { return pack(stored); };
    return [stored, log = *log()] {
      StoredLog whole = stored;
      whole.entries.assign(log.entries().begin(), log.entries().end());
      whole.implied = log.implied_edits();
      return pack(whole);
    };
  }
  std::vector<ControlRecord> records;
  for (const auto& [name, held] : revoked_.all()) records.push_back(held.record);
  if (replica_) std::ranges::copy(replica_->old_records(), std::back_inserter(records));
  return [records = std::move(records)] { return encode(records); };
}

void Control::note_stored(LocalTime now, Store store, std::uint64_t content) {
  const bool was_stored = saving(store).is_stored();
  saving(store).note_stored(content);
  if (!was_stored && saving(store).is_stored()) advance(now);
}

void Control::store_at_once(LocalTime now, Stored& disk) {
  for (bool has_stored = true; std::exchange(has_stored, false);) {
    for (const Store store : kStores) {
      const std::function<Bytes()> content = take_unsaved(store);
      if (!content) continue;
      const auto place = static_cast<size_t>(store);
      disk.at(place) = content();
      note_stored(now, store, ++stored_at_once_.at(place));
      has_stored = true;
    }
  }
}

void Control::serve(LocalTime now, DeskRequest request, DeskReply reply, Duration patience) {
  const Certificate& own = around_.own();
  const auto refuse = [&](std::string why) {
    reply(now, {.outcome = {Outcome::Kind::kRefused, std::move(why)}});
  };
  if (replica_) replica_->note_folder(now, request.admitted, request.mark);
  if (request.kind == DeskRequest::Kind::kRevoke) {
    try {
      revoke(now, request.records, request.is_forced);
    } catch (const std::runtime_error& error) {
      return refuse(error.what());
    }
    const bool is_of_operator =
        std::ranges::any_of(request.records, is_operator, &ControlRecord::subject);
    revokers_.push_back({is_of_operator, now, now + patience, kNever, std::move(reply)});
    return answer_revokers(now);
  }
  if (request.kind >= DeskRequest::Kind::kControl && own.role != Role::kSource) {
    return refuse(fmt::format(
        "only a source can sign that, and {} is not one; run this beside a source, or name a key",
        own.name));
  }
  if (request.kind == DeskRequest::Kind::kControl && !request.name.empty() &&
      !around_.links.credentials().for_feed(request.name)) {
    return refuse(fmt::format("{} is no source of the feed {}", own.name, request.name));
  }
  if (!replica_) return refuse("an edge holds no log; run this beside a source or relay");
  if (is_revoked_) return refuse("this server's key is revoked");
  replica_->serve(now, std::move(request), patience,
                  [this, reply = std::move(reply)](LocalTime at, DeskAnswer answer) {
                    answer.mark = mark();
                    reply(at, std::move(answer));
                  });
}

void Control::issue(LocalTime now, const ControlRecord& record, const std::string& feed) {
  if (record.kind == RecordKind::kRevocation) return revoke(now, {&record, 1});
  const auto refusal = std::make_shared<std::optional<std::string>>();
  const auto report = [this, refusal, now, record](LocalTime at, const DeskAnswer& answer) {
    if (answer.outcome.kind == Outcome::Kind::kDone) return;
    *refusal = answer.outcome.reason;
    if (at == now) return;
    around_.events.report({Severity::kWarning, "control_refused",
                           fmt::format("not done: {}: {}", describe(record), **refusal)});
  };
  serve(now, {.kind = DeskRequest::Kind::kControl, .records = {record}, .name = feed}, report,
        kLongPatience);
  if (*refusal) throw std::runtime_error(**refusal);
}

void Control::amend(LocalTime now, const ControlRecord& control, const std::string& feed) {
  if (replica_ && !is_revoked_) replica_->amend(now, control, feed);
}

void Control::file(LocalTime now, RightsFile file, std::function<void(const std::string&)> reply) {
  if (!replica_) return reply("");
  replica_->file(now, std::move(file), std::move(reply));
}

std::string Control::file(LocalTime now, RightsFile file) {
  const auto refusal = std::make_shared<std::string>();
  this->file(now, std::move(file), [refusal](const std::string& why) { *refusal = why; });
  return *refusal;
}

void Control::put_into_force(LocalTime now, std::shared_ptr<const Decisions> decisions) {
  if (decisions->position() == decisions_->position()) return;
  const std::shared_ptr<const Decisions> before = std::exchange(decisions_, std::move(decisions));
  const FactMap& facts = decisions_->facts();
  if (table() != before->table() || has_lost_rights_) index_rights();
  if (table() != before->table()) end_warnings_.note_new_table();
  const std::string own = fact::key(fact::kForHost, key_name(around_.own().name), {});
  if (!before->facts().edits_towards(facts, own).empty()) parts_.reset();
  if (around_.own().role == Role::kSource)
    notices_.note_log(now, around_.date(now), log()->entries());
  has_revocations_to_review_ |=
      !before->facts().edits_towards(facts, PlanRevocation::kPrefix).empty();
  log_changes(now, *before);
  hooks_.obey();
  tell_peers(now);
}

// A server that the plan removes leaves this to the others. It would shut itself out, and perhaps
// before any of them has the plan.
void Control::take_up_plans_revocations(LocalTime now) {
  const std::vector<PlanRevocation> all = PlanRevocation::all_in(decisions_->facts());
  const Certificate& own = around_.own();
  const auto is_own = [&](const ControlRecord& record) {
    return record.subject == key_name(own.name) && own.issued <= record.version;
  };
  if (std::ranges::any_of(all, is_own, &PlanRevocation::record)) return;
  for (const auto& [record, plan] : all) {
    if (revoked_.is_news(record)) offer(now, record);
  }
}

void Control::tell_peers(LocalTime now) {
  // Nobody has caught up with a server that cannot say what its disk holds.
  const bool is_unread = replica_ && replica_->unread() != Unread::kNothing;
  gossip_.set_word(now,
                   {decisions_->position(), !replica_ || (log_saving_.is_stored() && !is_unread),
                    replica_ && (replica_->voter().has_open_vote() || is_unread),
                    view_ ? view_->copy_serial() : 0});
}

void Control::index_rights() {
  has_lost_rights_ = replica_ && replica_->has_lost_rights();
  // What those rights forbid is unknown, so nothing is allowed.
  rights_ = std::make_shared<RightsIndex>(has_lost_rights_ ? RightsIndex(Rights{})
                                                           : decisions_->rights().with(latencies_));
}

Policy Control::policy_for(const std::string& feed, UtcTime date) const {
  Policy policy = decisions_->policy_for(around_.own().name, feed, date,
                                         history_ ? history_->end_moved_at() : UtcTime{});
  policy.notices = notices_;
  return policy;
}

const std::optional<std::string>& Control::warning_of_end(const std::string& feed,
                                                          UtcTime date) const {
  return end_warnings_.of(decisions_, feed, date);
}

void Control::note_latency(const std::string& feed, Duration latency) {
  if (std::exchange(latencies_[feed], latency) != latency) index_rights();
}

void Control::note_fork(LocalTime now, std::span<const SignedEntry> lost) {
  for (const SignedEntry& entry : lost) {
    const Change change = unpack<Change>(entry.change).value_or(Change{});
    const EntryHeader header = entry.read_header();
    if (header.is_unvoted || (change.edits.empty() && change.document.empty())) continue;
    note_loss(now, fmt::format("this change by {} at {} is undone: {}", entry.signed_by(),
                               date_text(change.date), change.summary));
  }
}

void Control::note_loss(LocalTime now, const std::string& what) {
  lost_change_ = "the log had forked, as after a keeper's disk was lost or put back, and " + what;
  change_lost_at_ = now;
  if (log_lines_.allow(now))
    around_.events.report({Severity::kWarning, "change_lost", lost_change_});
}

void Control::log_changes(LocalTime now, const Decisions& before) {
  const FactMap& facts = decisions_->facts();
  const auto report = [&](Event event) {
    event.fields.emplace_back("entry", decisions_->position().index);
    if (log_lines_.allow(now)) around_.events.report(std::move(event));
  };
  const bool has_new_table = table() != before.table();
  if (has_new_table) {
    const auto stamp = facts.get<TableStamp>(fact::kStamp);
    Event event{.name = "rights", .message = "new rights are in force"};
    if (stamp)
      event.fields = {{"signed_by", stamp->signed_by}, {"signed_at", date_text(stamp->serial)}};
    report(std::move(event));
  }
  for (const Edit& edit : before.facts().edits_towards(facts, fact::kControl)) {
    const ControlFact given = facts.get<ControlFact>(edit.key).value_or(ControlFact{false});
    const std::optional<ControlRecord> control = control_in(edit.key, given);
    const std::string feed(fact::word(edit.key, 1));
    // One for all feeds may have taken its place, and an edge is not told of a feed that it loses.
    if (!control || (!edit.value && (has_new_table ||
                                     decisions_->control(feed, control->kind, control->subject)))) {
      continue;
    }
    Event event{.name = "control",
                .message = describe(*control) + period_text({.until = given.period.until})};
    if (edit.value)
      event.fields = {{"signed_by", given.signed_by}, {"signed_at", date_text(given.period.from)}};
    if (feed != kEvery) event.fields.emplace_back("feed", feed);
    report(std::move(event));
  }
}

bool Control::has_seen_match_out(const std::string& feed, UtcTime date) const {
  const NodeId self = around_.own().id();
  return rights_->allows(self, feed, date - 1s) &&
         std::ranges::any_of(decisions_->matches_on(feed), [&](const Rights::Match* match) {
           const UtcTime end = match->period.until;
           return end <= date + 1s && date < end + kLongestTail &&
                  rights_->allows(self, feed, end - 1ns);
         });
}

Control::Parts Control::verified_parts() const {
  const std::string name(key_name(around_.own().name));
  const auto genuine = [&](const std::vector<ControlRecord>& pages) {
    const auto is_own = [&](const ControlRecord& page) {
      return page.subject.starts_with(name + '/') && page.is_genuine(around_.links.credentials());
    };
    return std::ranges::all_of(pages, is_own) ? SealedPart::from_pages(pages) : std::nullopt;
  };
  const auto noticed = std::views::values(noticed_);
  return {std::ranges::max(genuine(decisions_->part_pages(name, false)),
                           genuine({noticed.begin(), noticed.end()}), {}, version_of),
          genuine(decisions_->part_pages(name, true))};
}

const std::optional<SealedPart>& Control::own_part() const {
  if (!parts_) parts_ = verified_parts();
  auto& [owners, operators] = *parts_;
  if (version_of(operators) <= version_of(owners)) return owners;
  if (!revoked_.covers(operators->signed_by, operators->signer_issued.value_or(UtcTime{})))
    return operators;
  if (owners) owners->is_outdated = true;
  return owners;
}

std::string Control::listing(const Decisions::DateOfFeed& date_of) const {
  std::string lines;
  for (const auto& [name, held] : revoked_.all()) lines += describe(held.record) + '\n';
  lines += decisions_->listing(date_of);
  return has_lost_rights_ ? lines + "the rights are lost, so no edge is given a feed\n" : lines;
}

std::vector<std::string> Control::troubles(LocalTime now) const {
  std::vector<std::string> found;
  if (now < change_lost_at_ + 10min) found.push_back(lost_change_);
  if (decisions_->wire_level() > wire::Levels{}.newest)
    found.emplace_back("the set has gone on to a later level of the wire; upgrade this host");
  for (const Peer* peer : around_.links.peers()) {
    if (!around_.gossip.is_outdated(peer->id)) continue;
    found.push_back(peer->name() + " runs 0.3.0, which may miss decisions; upgrade it");
    break;
  }
  if (replica_ && replica_->unread() != Unread::kNothing) {
    found.emplace_back(
        "this server cannot read its state folder, so it takes no part in decisions");
  } else if (has_lost_rights_) {
    found.emplace_back(
        "the edges know of rights that no server has any more, so none is given a feed: reload a "
        "source with a rights file, or run `lockstep keepers --renew`");
  }
  return found;
}

void Control::advance(LocalTime now) {
  if (view_ && view_->take_change()) {
    log_saving_.note_change();
    if (const std::optional<std::uint64_t> lost = view_->take_lost_entry())
      note_loss(now, fmt::format(
                         "the entry {} that this edge obeyed is undone; check `lockstep controls`",
                         *lost));
    put_into_force(
        now, std::make_shared<Decisions>(view_->position(), view_->facts(), decisions_.get()));
  }
  if (replica_) {
    replica_->advance(now);
    if (replica_->has_lost_rights() != has_lost_rights_) index_rights();
  }
  tell_peers(now);
  answer_revokers(now);
}

void Control::handle_message(LocalTime now, const Peer& from, ByteView message) {
  const ControlMessage type{message[0]};
  if (type <= ControlMessage::kRevocation) {
    gossip_.handle_message(now, from, message);
    if (replica_) replica_->review(now, from);
    if (view_) view_->review(now, from);
  } else if (type == ControlMessage::kSlice || type == ControlMessage::kSliceReceived) {
    std::optional<Courier::Delivery> letter = courier_.handle_message(now, from, message);
    if (!letter) return;
    if (replica_) {
      replica_->handle_letter(now, from, letter->kind, std::move(letter->body));
    } else {
      view_->handle_letter(now, from, letter->kind, letter->body);
    }
  } else if (type == ControlMessage::kStock || type == ControlMessage::kSliceOfChange) {
    if (!replica_ || !replica_->handle_message(now, from, message)) return;
  } else {
    return desk_.handle_message(now, from, message);
  }
  advance(now);
}

void Control::handle_visitor(LocalTime now, const Peer& from, ByteView message) {
  if (!replica_ || !is_operator(from.name())) return;
  if (ControlMessage{message[0]} > ControlMessage::kSliceReceived)
    return desk_.handle_visitor(now, from, message);
  const std::optional<Courier::Delivery> letter = courier_.handle_message(now, from, message);
  if (!letter || letter->kind != Letter::kRequest) return;
  std::optional<DeskRequest> request = decode_body<DeskRequest>(letter->body);
  if (!request || request->kind >= DeskRequest::Kind::kControl) return;
  const auto reply = [this, visitor = from.id, number = request->number](LocalTime at,
                                                                         DeskAnswer answer) {
    answer.number = number;
    courier_.send(at, visitor, Letter::kAnswer, answer);
  };
  serve(now, *std::move(request), reply);
  advance(now);
}

void Control::handle_date(LocalTime now, UtcTime date) {
  around_.host_date = date;
  around_.date_at = now;
}

void Control::peer_up(LocalTime now, const Peer& peer) {
  gossip_.peer_up(now, peer);
  if (replica_) replica_->review(now, peer);
}

void Control::peer_down(NodeId peer) {
  courier_.forget(peer);
  if (replica_) replica_->forget(peer);
  if (view_) view_->forget(peer);
}

bool Control::is_current(LocalTime now) const {
  const std::vector<Keeper>& keepers = log()->keepers();
  size_t heard = std::ranges::count(keepers, around_.own().id(), &Keeper::id);
  const std::vector<const Peer*> servers = around_.live_servers(now);
  for (const Peer* server : servers) {
    const std::optional<Gossip::Word> word = gossip_.word_of(*server);
    if (word && log()->lacks_changes_of(word->position)) return false;
    heard += std::ranges::count(keepers, server->id, &Keeper::id);
  }
  // Until there are keepers, any server may take a rights file.
  return keepers.empty() ? !servers.empty() : heard >= majority_of(keepers.size());
}

void Control::tick(LocalTime now) {
  if (around_.own().role == Role::kSource) lag_.tick(now, is_current(now));
  // It ends links, so it is not done while a peer's message is in hand.
  if (std::exchange(has_revocations_to_review_, false)) take_up_plans_revocations(now);
  is_revoked_ = around_.links.is_revoked(around_.own());
  courier_.tick(now);
  gossip_.tick(now, replica_ ? replica_->revising_since() : kNever);
  desk_.tick(now);
  if (replica_ && !is_revoked_) replica_->tick(now);
  if (view_) view_->tick(now);
  advance(now);
}

}  // namespace lockstep
