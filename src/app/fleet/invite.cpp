#include "app/fleet/invite.h"

#include <fmt/format.h>

#include "app/config/document.h"
#include "app/console/log_client.h"
#include "app/console/visit.h"
#include "app/keys/key_file.h"
#include "app/plan/joins.h"
#include "app/plan/rollout.h"
#include "core/enrol/code.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLongestLife = 24h * 60;

class Inviter {
 public:
  Inviter(const Invitation& given, const Plan& plan)
      : given_(given),
        plan_(plan),
        layout_(layout_of(plan, given.plan, given.out)),
        authority_(load_authority(layout_.admitting_key)),
        names_(given.hosts.begin(), given.hosts.end()),
        visit_(authority_, servers_of(plan)),
        client_(visit_, checker_for(authority_)) {
    visit_.mind_admitting_key(layout_.admitting_key, checker_for(authority_).authority);
    visit_.mind_signer(authority_);
  }

  void run() {
    for (const ControlRecord& record : client_.read(DeskRequest::Kind::kRead).revocations)
      revoked_.add(record);
    const UtcTime expires = client_.date() + given_.life;
    std::string lines;
    for (const std::string& name : names_) {
      if (!given_.cancels) lines += issue(name, expires);
    }
    require_done(client_.decide(authority_, [this] { return draft(); }));
    fmt::print("{}", lines);
    fmt::print(stderr, "{}\n",
               given_.cancels
                   ? "Their codes have ended."
                   : fmt::format("Each code works once, until {}, and is shown only now. Once the "
                                 "hosts have enrolled, run `lockstep apply`.",
                                 date_text(expires)));
  }

 private:
  [[noreturn]] static void refuse(const std::string& name, std::string_view why) {
    throw std::runtime_error(fmt::format("nothing was changed, since {} {}", name, why));
  }
  [[nodiscard]] std::string replacing(const std::string& name) const {
    return fmt::format(
        "To replace that host, delete {}.key, and run `lockstep plan` and `lockstep "
        "apply`",
        layout_.stem_of(name).string());
  }

  std::string issue(const std::string& name, UtcTime expires) {
    const auto host = std::ranges::find(plan_.hosts, name, &PlannedHost::name);
    if (host == plan_.hosts.end() || host->role != Role::kEdge)
      refuse(name, "is no edge of the plan");
    const fs::path key_file = layout_.stem_of(name) += ".key";
    const HostFolder folder{text_or_nothing(layout_.stem_of(name) += ".toml"),
                            text_or_nothing(key_file)};
    if (folder.key.empty() || !folder.settings.ends_with(host->text))
      refuse(name, "has no folder that fits the plan; run `lockstep apply` first");
    const Credentials key = load_as_admitted(key_file);
    if (host->public_key) refuse(name, "has a public_key in the plan, and so needs no code");
    if (lacks_secret(key)) refuse(name, "has enrolled. " + replacing(name));
    if (revoked_.covers(name, key.certificate.issued))
      refuse(name, "is revoked. " + replacing(name));
    auto [code, ticket] =
        EnrolmentCode::issue(authority_, key.certificate, folder, expires, random_seed());
    tickets_[name] = std::move(ticket);
    return fmt::format("{} {} {}\n", name, choose_joins(*host, plan_.hosts).at(0).to_string(),
                       code.text());
  }

  /// Tickets that have expired unused are cleared away too.
  [[nodiscard]] Change draft() const {
    const FactMap& facts = client_.log().facts();
    Change change{.summary =
                      fmt::format("{}: {}", given_.cancels ? "no longer invited" : "invited",
                                  names_.size() > 8 ? fmt::format("{} hosts", names_.size())
                                                    : fmt::to_string(fmt::join(names_, ", ")))};
    std::set<std::string> without_code = names_;
    for (const auto& [key, value] : facts.under(kTicketFacts)) {
      const Ticket old = unpack<Ticket>(*value).value_or(Ticket{});
      const bool is_named = names_.contains(old.host);
      if (!facts.contains(claim_fact(old.key))) {
        if (is_named || old.expires < client_.date()) change.edits.push_back({key});
        without_code.erase(old.host);
      } else if (tickets_.contains(old.host) && !revoked_.covers(old.host, old.issued)) {
        refuse(old.host, "has enrolled. " + replacing(old.host));
      }
    }
    if (given_.cancels && !without_code.empty())
      refuse(*without_code.begin(), "has no unused code");
    for (const auto& [name, ticket] : tickets_)
      change.edits.push_back({ticket_fact(ticket.key), pack(ticket)});
    return change;
  }

  const Invitation& given_;
  const Plan& plan_;
  Layout layout_;
  Authority authority_;
  std::set<std::string> names_;
  DeskVisit visit_;
  LogClient client_;
  RevocationSet revoked_;
  std::map<std::string, Ticket> tickets_;
};

}  // namespace

void invite(const Invitation& given) {
  if (given.life > kLongestLife) throw std::runtime_error("a code lasts 60 days at most");
  Document document(given.plan);
  const Plan plan = read_plan(document);
  const FileDescriptor lock = lock_folder(document.folder());
  Inviter(given, plan).run();
}

}  // namespace lockstep
