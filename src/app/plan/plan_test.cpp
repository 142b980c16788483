#include "app/plan/plan.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "app/keys/admissions.h"
#include "app/keys/key_dates.h"
#include "app/keys/key_file.h"
#include "app/keys/own_secret.h"
#include "app/plan/plan_rights.h"
#include "app/plan/rollout.h"
#include "app/plan/site_pages.h"
#include "core/base/utc_text.h"
#include "lab/deploy/work_folder.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view kPlan = R"(name = "cup"
[feeds.match-a]
sources = ["north", "south"]
input = "rtp://127.0.0.1:5000"
outputs = ["udp://127.0.0.1:6000"]
[feeds.match-b]
sources = "south"
input = "rtp://127.0.0.1:5010"
latency = "2 s"
[sources]
north = { address = "192.0.2.1" }
south = { address = ["192.0.2.2:7100", "[2001:db8::2]:7100"] }
[every.relay]
uplink = "1 Gbps"
[relays]
relay-1 = { address = "relay-1.example.net" }
relay-2 = { address = "relay-2.example.net", uplink = "2 Gbps" }
[edges]
oslo = { region = "europe" }
oslo-b = { region = "europe", site = "oslo" }
lima = { region = "america", feeds.match-a.outputs = "udp://127.0.0.1:6100" }
[[rights]]
feeds = "match-a"
to = "*"
[[rights]]
feeds = "match-b"
to = "europe"
until = 2027-06-14T22:00:00+02:00
)";

class PlanTest : public testing::Test {
 protected:
  void edit(std::string_view from, std::string_view to) {
    text.replace(text.find(from), from.size(), to);
  }
  std::string run(Writing writing = Writing::kFiles,
                  const std::function<void(const Rollout&)>& tell = {}) {
    Document document(folder.path() / "cup.toml", text);
    now += 1s;
    return roll_out(read_plan(document),
                    {admitting_key, [&](const std::string& host) { return hosts / host / "node"; }},
                    now, writing, tell)
        .text();
  }
  PlannedKeys make_keys(const RevocationSet& revoked = {}) {
    Document document(folder.path() / "cup.toml", text);
    const Plan plan = read_plan(document);
    return plan_keys(plan, layout_of(plan, folder.path() / "cup.toml", hosts), now += 1s, revoked);
  }
  [[nodiscard]] Config node(const std::string& host) const {
    return read_config(hosts / host / "node.toml");
  }
  [[nodiscard]] bool is_revoked(const Certificate& key) const {
    return std::ranges::any_of(node("north").revocations, [&](const ControlRecord& record) {
      return record.subject == key.name && key.issued <= record.version;
    });
  }
  [[nodiscard]] bool may_have(std::string_view edge, std::string_view feed,
                              std::string_view date = "2027-06-14T19:59") const {
    return RightsIndex(node("relay-1").rights.read().value().rights())
        .allows(node_id(edge), feed, parse_utc(date));
  }
  static auto refuses(const std::string& words) {
    return ThrowsMessage<std::runtime_error>(HasSubstr(words));
  }

  std::string text{kPlan};
  lab::WorkFolder folder;
  fs::path hosts = folder.path() / "hosts";
  fs::path admitting_key = folder.path() / "cup.admitting-key";
  UtcTime now = parse_utc("2027-06-01").value();
};

TEST_F(PlanTest, ApplyingRenewsEveryKeyButOneThatIsLostOrThatTheSetHasRevoked) {
  run();
  const UtcTime made = now;
  fs::remove(hosts / "lima/node.key");
  RevocationSet revoked;
  revoked.add(ControlRecord::revocation(load_authority(admitting_key), "oslo-b", made));
  now += 24h * 360;
  const PlannedKeys keys = make_keys(revoked);
  EXPECT_EQ(node("oslo").credentials.certificate.issued, now);
  for (const char* host : {"lima", "oslo-b"}) EXPECT_EQ(keys.list.find(host)->issued, made) << host;
  EXPECT_TRUE(keys.list.revocations.empty());
  EXPECT_THAT(keys.rollout.notes, ElementsAre(HasSubstr("oslo-b/node.key, so do not install it"),
                                              HasSubstr("key files of lima are missing")));
}

TEST_F(PlanTest, ASiteThatAnOutputNamesHasItsOwnRightsAndNotItsEdges) {
  edit(R"(oslo = { region = "europe" })",
       R"(oslo = { region = "europe", feeds.match-b.outputs = "srt://:9000?site=tv2" })");
  run();
  EXPECT_TRUE(may_have("oslo", "match-b"));
  EXPECT_FALSE(may_have("tv2@oslo", "match-b"));
  edit(R"(to = "europe")", R"(to = ["europe", "tv2"])");
  run();
  EXPECT_TRUE(may_have("tv2@oslo", "match-b"));
  EXPECT_FALSE(may_have("tv2@lima", "match-b"));
  edit("srt://:9000", "udp://127.0.0.1:9000");
  EXPECT_THAT([this] { run(); },
              ThrowsMessage<std::runtime_error>(HasSubstr("only an SRT or RIST")));
}

TEST_F(PlanTest, WritesFilesThatNodesRead) {
  EXPECT_THAT(run(), HasSubstr("Start: north south relay-1 relay-2 oslo oslo-b lima\n"));
  const Config south = node("south");
  EXPECT_EQ(south.listen.port, 7100);
  EXPECT_TRUE(south.find_feed("match-a")->settings.standby);
  EXPECT_FALSE(south.find_feed("match-b")->settings.standby);
  EXPECT_EQ(south.find_feed("match-b")->settings.latency, 2s);
  EXPECT_THAT(node("north").credentials.published_feeds(), ElementsAre("match-a"));
  EXPECT_EQ(node("relay-1").node.uplink_bps, 1e9);
  EXPECT_EQ(node("relay-2").node.uplink_bps, 2e9);
  EXPECT_TRUE(node("relay-2").feeds.empty());
  EXPECT_EQ(node("relay-2").join.size(), 4);
  EXPECT_EQ(node("oslo").find_feed("match-a")->outputs.at(0).port, 6000);
  EXPECT_EQ(node("lima").find_feed("match-a")->outputs.at(0).port, 6100);
  EXPECT_TRUE(may_have("lima", "match-a"));
  EXPECT_FALSE(may_have("lima", "match-b"));
  EXPECT_TRUE(may_have("oslo-b", "match-b"));
  EXPECT_FALSE(may_have("oslo-b", "match-b", "2027-06-14T20:00"));
}

std::string public_key_line(const SecretSeed& secret) {
  return "public_key = '" + public_text(PublicHalf::of(secret)) + "',";
}

TEST_F(PlanTest, AdmitsAndRenewsAHostWhoseSecretItNeverSees) {
  const SecretSeed secret = random_seed();
  edit("lima = {", "lima = {" + public_key_line(secret));
  run();
  const Certificate first = load_as_admitted(hosts / "lima/node.key").certificate;
  EXPECT_THAT([&] { std::ignore = node("lima"); }, refuses("node.secret is missing"));
  EXPECT_THAT(run(), HasSubstr("No host's files change"));
  fs::remove(hosts / "lima/node.key");
  run();
  now += 24h * 320;
  run();
  EXPECT_FALSE(is_revoked(first));

  save_secret(hosts / "lima/node.secret", random_seed());
  EXPECT_THAT([&] { std::ignore = node("lima"); }, refuses("node.secret is another"));
  fs::remove(hosts / "lima/node.secret");
  save_secret(hosts / "lima/node.secret", secret);
  fs::permissions(hosts / "lima/node.key", fs::perms::others_read, fs::perm_options::add);
  EXPECT_EQ(node("lima").credentials.secret, secret);
  EXPECT_GT(node("lima").credentials.certificate.expires, first.expires);
  fs::permissions(hosts / "lima/node.secret", fs::perms::others_read, fs::perm_options::add);
  EXPECT_THAT([&] { std::ignore = node("lima"); }, refuses("open to other users"));
}

TEST_F(PlanTest, NoRenewalCertifiesARevokedSecretAgain) {
  edit("lima = {", "lima = {" + public_key_line(random_seed()));
  run();
  const UtcTime revoked = now;
  KeyDates(admitting_key).note("lima", {}, revoked);
  const auto issued = [&] { return load_as_admitted(hosts / "lima/node.key").certificate.issued; };
  now += 24h * 320;
  run();
  EXPECT_LE(issued(), revoked);
  fs::remove(hosts / "lima/node.key");
  EXPECT_THAT(run(), HasSubstr("needs a new public_key"));
  EXPECT_LE(issued(), revoked);
  text = kPlan;
  edit("lima = {", "lima = {" + public_key_line(random_seed()));
  run();
  EXPECT_GT(issued(), revoked);
}

TEST_F(PlanTest, NorDoesAPlanThatStillNamesItReplaceItsSuccessor) {
  edit("lima = {", "lima = {" + public_key_line(random_seed()));
  run();
  save_credentials(hosts / "lima/node.key",
                   admit_public_half(load_authority(admitting_key), "lima", Role::kEdge,
                                     PublicHalf::of(random_seed()), now + 1ms, now + 24h));
  KeyDates(admitting_key).note("lima", now + 1ms, now);
  EXPECT_THAT([&] { run(); }, refuses("Put its new public_key"));
}

TEST_F(PlanTest, AChangeOfPublicKeyRevokesTheLastKey) {
  run();
  for (const std::string& line :
       {public_key_line(random_seed()), public_key_line(random_seed()), std::string()}) {
    const Certificate last = load_as_admitted(hosts / "lima/node.key").certificate;
    text = kPlan;
    edit("lima = {", "lima = {" + line);
    EXPECT_THAT(run(), HasSubstr("The public_key of lima has changed"));
    EXPECT_TRUE(is_revoked(last));
    const Credentials next = load_as_admitted(hosts / "lima/node.key");
    EXPECT_FALSE(is_revoked(next.certificate));
    EXPECT_EQ(lacks_secret(next), !line.empty());
  }
}

TEST_F(PlanTest, RefusesAPublicKeyThatIsMistypedWeakOrShared) {
  const std::string good = public_key_line(random_seed());
  std::string mistyped = good;
  mistyped[20] = mistyped[20] == 'A' ? 'B' : 'A';
  for (const std::string& line : {mistyped, "public_key = '" + public_text({}) + "',"}) {
    text = kPlan;
    edit("lima = {", "lima = {" + line);
    EXPECT_THAT([&] { run(); }, refuses("public_key must be the whole key"));
  }
  text = kPlan;
  edit("lima = {", "lima = {" + good);
  edit("oslo = {", "oslo = {" + good);
  EXPECT_THAT([&] { run(); }, refuses("oslo has this key too"));
}

TEST_F(PlanTest, ASitesPageHasItsOwnAndNothingOfOthers) {
  edit("udp://127.0.0.1:6100", "srt://:6100?passphrase=only-for-this-test");
  text += R"([matches]
semi = { feeds = ["match-a", "match-b"], from = 2027-06-12T18:00:00Z, until = 2027-06-12T20:00:00Z }
derby = { feeds = "match-b", from = 2027-06-13T18:00:00Z, until = 2027-06-13T20:00:00Z }
)";
  const fs::path pages = folder.path() / "pages";
  const auto write = [&] {
    Document document("cup.toml", text);
    write_site_pages(read_plan(document), pages);
  };
  write();
  const std::string lima = text_or_nothing(pages / "lima.md");
  for (const char* own : {"relay-2.example.net:7000", "[2001:db8::2]:7100", "| match-a | always",
                          ":6100", "| semi, on match-a | from 2027-06-12 18:00"}) {
    EXPECT_THAT(lima, HasSubstr(own));
  }
  for (const char* other : {"oslo", "europe", "match-b", "derby", "only-for-this-test"})
    EXPECT_THAT(lima, testing::Not(HasSubstr(other)));
  EXPECT_THAT(text_or_nothing(pages / "oslo.md"), HasSubstr("| oslo-b | derby, on match-b |"));
  edit("lima = {", "# lima = {");
  write();
  EXPECT_FALSE(exists(pages / "lima.md"));
}

TEST_F(PlanTest, EveryHostLearnsThePlansOrderOfItsOwnFeeds) {
  edit("[feeds.match-a]",
       "[feeds.world]\nsources = 'north'\ninput = 'udp://127.0.0.1:5020'\n[feeds.match-a]");
  run();
  EXPECT_THAT(node("relay-1").priority, ElementsAre("world", "match-a", "match-b"));
  EXPECT_THAT(node("north").priority, ElementsAre("world", "match-a"));
  edit("[feeds.world]", "priority = 'match-b'\n[feeds.world]");
  run();
  EXPECT_THAT(node("relay-1").priority, ElementsAre("match-b", "world", "match-a"));
}

TEST_F(PlanTest, KeepsKeysAndNamesOnlyTheHostsThatAnEditConcerns) {
  run();
  const Certificate key = node("lima").credentials.certificate;
  EXPECT_EQ(run(), "No host's files change.\n");
  edit("6100", "6200");
  edit("2 Gbps", "3 Gbps");
  const std::string steps = "Reload (its file): lima\nRestart (uplink): relay-2\n";
  EXPECT_EQ(run(Writing::kNothing), steps);
  EXPECT_EQ(run(), steps);
  edit(R"(to = "europe")", R"(to = ["oslo", "lima"])");
  EXPECT_EQ(run(), "Reload (its file): lima\nReload (rights): north south relay-1 relay-2\n");
  EXPECT_TRUE(may_have("lima", "match-b"));
  EXPECT_EQ(node("lima").credentials.certificate, key);
}

TEST_F(PlanTest, RevokesARemovedHostEvenIfItsFilesAreGoneAndAdmitsItAfresh) {
  run();
  const Certificate key = node("lima").credentials.certificate;
  fs::remove_all(hosts / "lima");
  edit("lima =", "# lima =");
  EXPECT_THAT(run(),
              testing::ContainsRegex("Reload .rights, revocations.: north .*Stop .*: lima\n"));
  EXPECT_TRUE(is_revoked(key));
  edit("# lima =", "lima =");
  now -= 1h;
  EXPECT_EQ(run(), "Reload (rights): north south relay-1 relay-2\nStart: lima\n");
  EXPECT_TRUE(is_revoked(key));
  EXPECT_FALSE(is_revoked(node("lima").credentials.certificate));
}

TEST_F(PlanTest, AListFromACopyForgetsNeitherAHostNorARevocation) {
  run();
  const fs::path list = folder.path() / "cup.admitted";
  fs::copy(list, folder.path() / "copy");
  edit("lima =", "rome = {}\nparis = {}\nlima =");
  run();
  const std::array keys{node("rome").credentials.certificate,
                        node("paris").credentials.certificate};
  edit("paris = {}", "");
  run();
  fs::rename(folder.path() / "copy", list);
  edit("rome = {}", "");
  EXPECT_THAT(run(), testing::ContainsRegex("Stop .*: rome\n"));
  for (const Certificate& key : keys) EXPECT_TRUE(is_revoked(key)) << key.name;
}

TEST_F(PlanTest, LeavesAHostThatWasAdmittedByHandAmongItsOwn) {
  run();
  fs::copy(hosts / "lima", hosts / "spare");
  save_credentials(
      hosts / "spare/node.key",
      load_authority(admitting_key).admit("spare", Role::kEdge, random_seed(), now, now + 24h));
  KeyDates(admitting_key).note("spare", now, {});
  EXPECT_EQ(run(), "No host's files change.\n");
}

TEST_F(PlanTest, TheRightsOfAFolderFromACopyAreKnownToBeOvertaken) {
  run();
  const FiledTable copy = node("north").rights.read().value();
  edit(R"(to = "europe")", R"(to = "lima")");
  run();
  const FiledTable running = node("north").rights.read().value();
  FactMap facts;
  facts.apply(edits_for_table({}, running.facts(), running.stamp, running.made_from));
  const FileStanding filed = FileStanding::of(copy, facts);
  EXPECT_EQ(filed.kind, FileStanding::Kind::kOvertaken);
  EXPECT_THAT(filed.changes, HasSubstr("withdrawn from lima"));
}

TEST_F(PlanTest, ARunThatIsCutShortLeavesItsStepsToTheNextAndRevokesNoSoundKey) {
  run();
  const Certificate sound = node("south").credentials.certificate;
  edit("lima =", "rome = {}\nparis = {}\n# lima =");
  edit(R"(sources = "south")", R"(sources = "north")");
  const std::string steps = run(Writing::kNothing);
  // The second new key cannot be written, and then the steps cannot be printed.
  std::ofstream(hosts / "paris") << "in the way";
  EXPECT_THROW(run(), std::runtime_error);
  fs::remove(hosts / "paris");
  EXPECT_THROW(run(Writing::kFiles, [](const Rollout&) { throw std::runtime_error("cut"); }),
               std::runtime_error);
  EXPECT_EQ(run(), steps);
  EXPECT_FALSE(is_revoked(sound));
  EXPECT_EQ(run(), "No host's files change.\n");
}

TEST_F(PlanTest, RefusesARevocationThatNoNodeHasRoomFor) {
  run();
  const fs::path file = Admissions::file_beside(admitting_key);
  Admissions list = Admissions::load(file).value();
  const Authority authority = load_authority(admitting_key);
  for (int host = 0; host < 2048; ++host) list.revoke(authority, std::to_string(host), now);
  list.save(file);
  edit("lima =", "# lima =");
  EXPECT_THAT([&] { run(); }, refuses("lima cannot be revoked"));
  EXPECT_TRUE(exists(hosts / "lima/node.key"));
}

TEST_F(PlanTest, RevokesEveryKeyThatItReplacesForBeingMissing) {
  run();
  for (const char* host : {"north", "relay-2", "lima"}) {
    const fs::path file = hosts / host / "node.key";
    const Credentials first = node(host).credentials;
    fs::remove(file);
    EXPECT_THAT(run(), HasSubstr("replaced and revoked"));
    const Certificate second = node(host).credentials.certificate;
    EXPECT_TRUE(is_revoked(first.certificate) && !is_revoked(second)) << host;
    // As when the folder comes back from an old copy.
    save_credentials(file, first);
    run();
    EXPECT_TRUE(is_revoked(second) && !is_revoked(node(host).credentials.certificate)) << host;
  }
  EXPECT_FALSE(is_revoked(node("oslo").credentials.certificate));
}

TEST_F(PlanTest, APlanThatIsRefusedRevokesNobody) {
  const std::string first = text = "operators = ['anna']\n" + text;
  run();
  const Certificate lima = node("lima").credentials.certificate;
  const auto make_mistaken_keys = [&] {
    edit("operators", "# ");
    edit("lima = {", "# ");
    edit("relay-2 = {", "# ");
    edit("[edges]\n", "[edges]\nrelay-2 = { region = 'europe' }\n");
    return make_keys();
  };
  EXPECT_EQ(make_mistaken_keys().list.revocations.size(), 3U);
  text = first;
  EXPECT_EQ(run(), "Reload (rights): north south relay-1 relay-2\n");
  EXPECT_TRUE(node("north").revocations.empty());
  EXPECT_EQ(node("lima").credentials.certificate, lima);

  make_mistaken_keys().finish();
  EXPECT_FALSE(exists(hosts / "lima"));
  run();
  EXPECT_TRUE(is_revoked(lima));
  EXPECT_FALSE(is_revoked(node("relay-2").credentials.certificate));
}

TEST_F(PlanTest, RemembersAFileThatBoreNoChecksum) {
  run();
  const fs::path file = hosts / "lima/node.toml";
  EXPECT_EQ(former_checksum_in(text_or_nothing(file)), "");
  const std::string old = "key = 'node.key'\nplanned_at = 1\njoin = '192.0.2.9:7000'\n";
  write_whole(file, old, IfExists::kReplace);
  run();
  edit("6100", "6102");
  run();
  EXPECT_EQ(former_checksum_in(text_or_nothing(file)), checksum_of(meaning_of(old)));
  EXPECT_FALSE(node("lima").is_edited);
}

TEST_F(PlanTest, HandsOutNoKeyThatWasReplacedAndRevokedByHand) {
  run();
  const fs::path file = hosts / "lima/node.key";
  const UtcTime issued = node("lima").credentials.certificate.issued;
  KeyDates(admitting_key).note("lima", {}, issued);
  EXPECT_THAT(run(), HasSubstr("was revoked, so lima cannot play"));

  const Credentials next = load_authority(admitting_key)
                               .admit("lima", Role::kEdge, {}, issued + 1s, issued + (24h * 365));
  KeyDates(admitting_key).note("lima", next.certificate.issued, {});
  EXPECT_THAT([&] { run(); }, refuses("has made another key for lima"));
  EXPECT_THAT([&] { make_keys(); }, refuses("has made another key for lima"));
  save_credentials(file, next);
  EXPECT_EQ(run(), "No host's files change.\n");
  EXPECT_EQ(node("lima").credentials.certificate, next.certificate);
}

TEST_F(PlanTest, RefusesOrPointsOutEverySlipInARegionThatHasRights) {
  const std::string right = "europe";
  for (size_t at = 0; at < right.size(); ++at) {
    std::string swapped = right;
    std::swap(swapped[at], swapped[at == 0 ? 1 : at - 1]);
    for (const std::string& slip :
         {swapped, std::string(right).erase(at, 1), std::string(right).insert(at, 1, 'x'),
          std::string(right).replace(at, 1, 1, 'x')}) {
      text = kPlan;
      edit("america", slip);
      EXPECT_THAT([&] { run(); }, refuses("did you mean europe?")) << slip;
    }
  }
  for (const std::string other : {"emea", "europe-2", "europe-b"}) {
    text = kPlan;
    edit("america", other);
    Document document("cup.toml", text);
    EXPECT_THAT(read_plan(document).warnings, ElementsAre(HasSubstr(other + "\" of lima")));
  }
}

TEST_F(PlanTest, TitlesAreOneLineForAKnownSiteOrMatch) {
  text += "\n[titles]\noslo = \"São <b>Paulo\"\n";
  run();
  EXPECT_THAT(node("north").rights.read().value().rights().titles,
              ElementsAre(testing::Pair("oslo", "São <b>Paulo")));
  edit("<b>", "\\n");
  EXPECT_THAT([&] { run(); }, refuses("one line"));
  edit("oslo = \"São \\n", "olso = \"");
  EXPECT_THAT([&] { run(); }, refuses("did you mean oslo"));
}

TEST_F(PlanTest, OpeningHoursAreTheSitesAndGoIntoTheTable) {
  edit("oslo = {", "oslo = { hours = '09:00-18:00 Europe/Oslo',");
  run();
  EXPECT_THAT(node("north").rights.read().value().rights().opening_hours,
              ElementsAre(testing::Pair("oslo", "09:00-18:00 Europe/Oslo")));
  edit("oslo-b = {", "oslo-b = { hours = '09:00-17:00 Europe/Oslo',");
  EXPECT_THAT([&] { run(); }, refuses("another host of the site oslo has other hours"));
  edit("17:00 Europe/Oslo", "18:00");
  EXPECT_THAT([&] { run(); }, refuses("a time zone"));
}

TEST_F(PlanTest, AnEdgesFileNamesNoFeedOfOthersAndAGrantOpensIt) {
  edit("[feeds.match-a]", "priority = ['match-b', 'match-a']\n[feeds.match-a]");
  edit("latency =", "outputs = 'udp://127.0.0.1:6543'\nlatency =");
  edit("oslo = {", "oslo = { takes = 'match-a',");
  run();
  for (const char* edge : {"lima", "oslo"}) {
    EXPECT_THAT(Document(hosts / edge / "node.toml").text(),
                testing::Not(testing::ContainsRegex("match-b|:6543")));
  }
  const Config own = node("lima");
  EXPECT_EQ(read_config(own.file, std::vector<std::string>{"match-b", pass_for({}, "match-b")})
                .feeds.size(),
            1)
      << "a right guess opens nothing";
  const SecretSeed seal =
      planned_rights(hosts.parent_path() / (own.credentials.certificate.feed + ".admitting-key"))
          .read()
          .value()
          .rights()
          .seal.value();
  const Config granted =
      read_config(own.file, std::vector{pass_for(seal, "match-a"), pass_for(seal, "match-b")});
  ASSERT_EQ(granted.feeds.size(), 2);
  EXPECT_EQ(granted.find_feed("match-b")->outputs.at(0).port, 6543);
  EXPECT_THAT(granted.priority, ElementsAre("match-b", "match-a"));
  EXPECT_EQ(granted.settings, own.settings);
}

TEST_F(PlanTest, TellsTheRunningSetItsHostsAndFeeds) {
  edit("lima = {", "lima = { takes = 'match-a',");
  run();
  const Rights table = node("north").rights.read().value().rights();
  EXPECT_THAT(table.feeds, ElementsAre("match-a", "match-b"));
  EXPECT_THAT(table.hosts, testing::IsSupersetOf<Rights::Host>(
                               {{"north", Role::kSource, "", "", {"match-a"}},
                                {"relay-1", Role::kRelay},
                                {"oslo-b", Role::kEdge, "europe", "oslo", table.feeds},
                                {"lima", Role::kEdge, "america", "lima", {"match-a"}}}));
}

TEST_F(PlanTest, ARightToAMatchIsToItsFeedsForItsTime) {
  text += R"([[rights]]
matches = "final"
to = "lima"
[matches]
final = { feeds = "match-b", from = 2027-06-20T18:00:00Z, until = 2027-06-20T20:00:00Z }
)";
  run();
  EXPECT_TRUE(may_have("lima", "match-b", "2027-06-20T17:59:56"));
  EXPECT_FALSE(may_have("lima", "match-b", "2027-06-20T17:59"));
  EXPECT_FALSE(may_have("lima", "match-b", "2027-06-20T20:00"));
  edit(R"(matches = "final")", R"(matches = "finale")");
  EXPECT_THAT([&] { run(); }, refuses("did you mean final?"));
}

TEST_F(PlanTest, AGroupOfSitesAndRegionsIsGrantedAMatchThatWaitsForItsEnd) {
  text += R"([[rights]]
matches = "final"
to = "takers"
[groups]
takers = ["lima", "europe"]
[matches]
final = { feeds = "match-b", from = 2027-06-20T18:00:00Z }
)";
  run();
  for (const char* edge : {"lima", "oslo-b"}) {
    EXPECT_TRUE(may_have(edge, "match-b", "2027-06-21T18:00"));
    EXPECT_FALSE(may_have(edge, "match-b", "2027-06-20T17:00"));
  }
  edit("takers = [", "lima = ['oslo']\ntakers = [");
  EXPECT_THAT([&] { run(); }, refuses("a group's name"));
}

TEST_F(PlanTest, ARightToAMatchLastsUntilAnEdgesLatestOutputHasHadIt) {
  edit("udp://127.0.0.1:6100", "udp://127.0.0.1:6100?offset=800ms");
  text.erase(text.find("[[rights]]"));
  text += R"([matches]
final = { feeds = "match-a", from = 2027-06-20T18:00:00Z, until = 2027-06-20T20:00:00Z }
[[rights]]
matches = "final"
to = )";
  const UtcTime last_leaves = parse_utc("2027-06-20T20:00:02").value();
  const std::string start = text;
  for (const char* holders : {R"(["lima", "oslo"])", R"("*")"}) {
    text = start + holders;
    run();
    const RightsIndex index(node("north").rights.read().value().rights(), {{"match-a", 1200ms}});
    EXPECT_TRUE(index.allows(node_id("lima"), "match-a", last_leaves + 250ms));
    EXPECT_FALSE(index.allows(node_id("lima"), "match-a", last_leaves + 300ms));
    EXPECT_FALSE(index.allows(node_id("oslo"), "match-a", last_leaves));
  }
}

TEST_F(PlanTest, ARelayThatBecomesAnEdgeLosesItsOldKey) {
  run();
  const Certificate key = node("relay-2").credentials.certificate;
  edit("[edges]\n", "");
  edit("relay-2 =", "[edges]\nrelay-2 =");
  EXPECT_THAT(run(), HasSubstr("Restart (new role): relay-2\n"));
  EXPECT_TRUE(is_revoked(key));
  EXPECT_FALSE(is_revoked(node("relay-2").credentials.certificate));
}

TEST_F(PlanTest, MovingAFeedRenewsBothSourcesKeysWithoutARestart) {
  run();
  edit(R"(sources = "south")", R"(sources = "north")");
  EXPECT_THAT(run(), testing::AllOf(HasSubstr("Reload (new key, rights, its file): north south\n"),
                                    HasSubstr("south's old key could still publish match-b")));
  EXPECT_THAT(node("south").credentials.published_feeds(), ElementsAre("match-a"));
}

TEST_F(PlanTest, RenewsKeysBeforeTheyExpire) {
  run();
  now += 24h * 330;
  EXPECT_THAT(run(), HasSubstr("Reload (new key): north south relay-1"));
}

TEST_F(PlanTest, TakingAllRightsOutReplacesTheTableThatNodesHold) {
  run();
  text.erase(text.find("[[rights]]"));
  EXPECT_THAT([&] { run(); }, refuses("every edge would get every feed"));
  EXPECT_FALSE(may_have("lima", "match-b"));
  text += "[[rights]]\nfeeds = '*'\nto = '*'\n";
  run();
  EXPECT_TRUE(may_have("lima", "match-b"));
}

TEST_F(PlanTest, SignsItsSitesAndTrustedClocksEvenWithNoRights) {
  text.replace(text.find("[[rights]]"), std::string::npos,
               R"(quito = { region = "america", trusted_clock = true })");
  run();
  const Membership known = node("north").rights.read().value().rights().membership();
  EXPECT_TRUE(known.allows_site("oslo-b", site_id("oslo")));
  EXPECT_FALSE(known.allows_site("quito", site_id("lima")));
  EXPECT_TRUE(known.allows_trusted_clock(node_id("quito"), Role::kEdge, "america"));
  EXPECT_FALSE(known.allows_trusted_clock(node_id("quito"), Role::kEdge, "europe"));
  EXPECT_FALSE(known.allows_trusted_clock(node_id("lima"), Role::kEdge, "america"));
}

TEST_F(PlanTest, NeverReplacesAnAdmittingKeyOrTheKeysThatItMade) {
  run(Writing::kNothing);
  EXPECT_TRUE(fs::is_empty(folder.path()));
  run();
  const Certificate key = node("lima").credentials.certificate;
  fs::remove(admitting_key);
  EXPECT_THAT([&] { run(); }, refuses("cup.admitting-key is missing"));
  fs::remove(folder.path() / "cup.admitted");
  EXPECT_THAT([&] { run(); }, refuses("cup.admitting-key is missing"));
  EXPECT_FALSE(fs::exists(admitting_key));

  const Authority other{"cup", random_seed()};
  save_authority(admitting_key, other);
  EXPECT_THAT([&] { run(); }, refuses("another admitting key"));
  EXPECT_EQ(node("lima").credentials.certificate, key);
  fs::remove_all(hosts);
  EXPECT_THAT(run(), HasSubstr("keeps its access"));
  EXPECT_EQ(load_authority(admitting_key).secret, other.secret);
}

TEST_F(PlanTest, NamesEachMistakeOnceAtItsLine) {
  const std::vector<std::array<std::string, 3>> cases{
      {"name = \"cup\"", "name = \"../cup\"", "1: name must be 1 to 48"},
      {R"(["north", "south"])", R"(["nort", "south"])", "3: sources: .*did you mean north"},
      {R"(["north", "south"])", R"("south")", "11: north: no feed has it"},
      {"rtp://127.0.0.1:5000", "rtq://127.0.0.1:5000", "4: input: "},
      {"udp://127.0.0.1:6000", "udp://127.0.0.1", "5: outputs: "},
      {"5010", "5000", "8: input: .* is listed twice"},
      {"input = \"rtp://127.0.0.1:5010\"\nlatency = \"2 s\"", "", "6: input is missing"},
      {"\"2 s\"", "2", "9: latency must be a time"},
      {"address = \"192.0.2.1\"", "", "11: address is missing"},
      {"\"192.0.2.1\"", "\"192.0.2.1:70000\"", "11: address must be"},
      {"\"192.0.2.1\"", R"("192.0.2.1", latency = "1 s")", "11: latency: all of a feed's"},
      {"every.relay", "every.relays", "13: .*did you mean relay"},
      {"uplink = \"1", "uplnk = \"1", "14: .*did you mean uplink"},
      {"relay-2.example", "relay-1.example", "17: address: relay-1 has this address"},
      {"\"america\"", "\"Europe\"", "21: region: oslo has it as \"europe\""},
      {"site = \"oslo\"", "site = \"Oslo\"", "20: site: oslo has it as \"oslo\""},
      {"lima =", "north =", "21: north: another host has this name"},
      {"lima =", "\"li/ma\" =", "21: .*a host's name has"},
      {"feeds.match-a.outputs", "outputs", "21: outputs: say which feed"},
      {"feeds.match-a.outputs", "feeds.final.outputs", "21: .*no feed named \"final\""},
      {"to = \"*\"", "to = \"olso\"", "24: to: .*did you mean oslo"},
      {"lima =", "europe =", "27: to: europe is both a region and a site"},
      {"+02:00", "", "28: until must be a date"},
      {"until", "from = 2027-06-15T00:00:00Z\nuntil", "29: until: it must be later"}};
  for (const auto& [from, to, complaint] : cases) {
    text = kPlan;
    edit(from, to);
    EXPECT_THAT([&] { run(); },
                ThrowsMessage<std::runtime_error>(testing::MatchesRegex(
                    folder.path().string() + "/" + "cup.toml:" + complaint + "[^\n]*")));
  }
  EXPECT_TRUE(fs::is_empty(folder.path()));
}

constexpr std::string_view kTakers = R"([takers]
tv2 = { via = ["oslo", "lima"], allow = ["192.0.2.0/24", "2001:db8::7"], receivers = 2 }
rai = { via = "lima", region = "europe", latency = "400 ms" }
)";

TEST_F(PlanTest, ATakerHasOnePassphraseForGoodWhichOnlyItsPageAndHubsHold) {
  edit(R"(oslo = { region)", R"(oslo = { address = "hub.example", srt_listen = 9100, region)");
  text += kTakers;
  run();
  const HubTaker tv2 = node("oslo").takers.at(0);
  const HubTaker rai = node("lima").takers.at(0);
  EXPECT_EQ(tv2.stream_of("match-b").stream_id, "tv2/match-b");
  EXPECT_EQ(tv2.first_feed, "match-a");
  EXPECT_EQ(rai.channel.latency, 400ms);
  EXPECT_EQ(node("lima").takers.at(1).channel.passphrase, tv2.channel.passphrase);
  EXPECT_THAT(run(), HasSubstr("No host's files change"));

  Document document(folder.path() / "cup.toml", text);
  const std::map<std::string, std::string> pages = site_pages(read_plan(document));
  EXPECT_THAT(pages.at("tv2"), HasSubstr("srt://hub.example:9100?streamid=tv2&passphrase=" +
                                         tv2.channel.passphrase));
  EXPECT_THAT(pages.at("tv2"), HasSubstr("`192.0.2.0/24` or `2001:db8::7`"));
  for (const auto& [site, page] : pages)
    EXPECT_EQ(page.find(rai.channel.passphrase) != page.npos, site == "rai") << site;
  EXPECT_EQ(text_or_nothing(hosts / "oslo/node.toml").find(rai.channel.passphrase), text.npos);
}

TEST_F(PlanTest, ATakersPassphraseFollowsFromNothingThatWasKnownBefore) {
  run();
  const std::string without = text;
  std::set<std::string> passphrases;
  for (int times = 0; times < 2; ++times) {
    text = without + std::string(kTakers);
    run();
    passphrases.insert(node("oslo").takers.at(0).channel.passphrase);
    text = without;
    run();
  }
  EXPECT_THAT(passphrases, testing::SizeIs(2));
}

TEST_F(PlanTest, ButOneThatWasHandedOutStays) {
  text += kTakers;
  Document first(folder.path() / "cup.toml", text);
  Rights running = table_to_sign(read_plan(first));
  const auto passphrase = [&] {
    Document document(folder.path() / "cup.toml", text);
    return read_plan(document, running).takers.at("tv2").served.channel.passphrase;
  };
  const std::string handed_out = passphrase();
  run();
  EXPECT_EQ(passphrase(), handed_out) << "this folder has drawn another";

  // As 0.5.0 left it: printf passphrase/tv2 | openssl dgst -sha256 -mac hmac -macopt hexkey:00
  running.seal = SecretSeed{};
  running.taker_secrets.clear();
  EXPECT_EQ(passphrase(), "528c09e7243a932fde071c969db61b39");
}

TEST_F(PlanTest, ARevocationNamesThePassphrasesThatItDoesNotEnd) {
  text += kTakers;
  run();
  edit("relay-1 = { address = \"relay-1.example.net\" }", "");
  EXPECT_THAT(run(), HasSubstr("can know the passphrases of rai, tv2"));
}

TEST_F(PlanTest, ATakerHasItsOwnRegionsRightsAndItsHubHasThoseToo) {
  run();
  EXPECT_FALSE(may_have("lima", "match-b"));
  text += kTakers;
  run();
  EXPECT_TRUE(may_have("rai@lima", "match-b"));
  EXPECT_TRUE(may_have("lima", "match-b"));
  EXPECT_FALSE(may_have("tv2@oslo", "match-b")) << "its hub's region is not its own";
  EXPECT_FALSE(may_have("tv2@lima", "match-b"));
  for (const Rights::Host& host : node("north").rights.read().value().rights().hosts)
    EXPECT_EQ(host.may_have_channel(), host.role == Role::kEdge) << host.name;
}

TEST_F(PlanTest, ARightSelectsOnlyForTakersAndOnlyOneWayForAFeed) {
  const std::string takers = "[takers]\ntv2 = { via = 'lima', program = 1, audio = 'eng' }\n";
  const auto right = [](std::string_view feed, std::string_view to) {
    return fmt::format("[[rights]]\nfeeds = '{}'\nto = '{}'\naudio = ['fre', 'spa']\n", feed, to);
  };
  text += right("match-b", "tv2") + takers;
  run();
  const HubTaker tv2 = node("lima").takers.at(0);
  EXPECT_EQ(tv2.stream_of("match-a").selection, (TrackSelection{1, {"eng"}}));
  EXPECT_EQ(tv2.stream_of("match-b").selection, (TrackSelection{1, {"fra", "spa"}}));
  for (const char* others : {"oslo", "europe", "*"}) {
    text = std::string(kPlan) + right("match-b", others) + takers;
    EXPECT_THAT([&] { run(); }, refuses("would get the whole feed")) << others;
  }
  text = std::string(kPlan) + right("match-a", "tv2") + takers;
  EXPECT_THAT([&] { run(); }, refuses("all its rights to one feed must agree"));
}

TEST_F(PlanTest, ATakersMistakesAreNamed) {
  const std::map<std::string, std::string> mistakes{
      {"tv2 = {}", "via"},
      {"tv2 = { via = 'north' }", "north"},
      {"oslo = { via = 'lima' }", "a host or its site has this name"},
      {"'a/b' = { via = 'lima' }", "a taker's name has"},
      {"tv2 = { via = 'lima', allow = [] }", "allow must be"},
      {"tv2 = { via = 'lima', allow = '192.0.2.7/24' }", "allow must be"},
      {"tv2 = { via = 'lima', audio = [] }", "audio must be"},
      {"tv2 = { via = 'lima', receivers = 0 }", "receivers must be"},
      {"tv2 = { via = 'lima', passphrase = '0123456789&open=1' }", "passphrase must be"},
      {"tv2 = { via = 'lima', first_feed = 'match-c' }", "match-c"},
      {"tv2 = { via = 'lima', recievers = 2 }", "receivers"}};
  for (const auto& [table, words] : mistakes) {
    text = std::string(kPlan) + "[takers]\n" + table;
    EXPECT_THAT([&] { run(); }, refuses(words)) << table;
  }
  text = std::string(kPlan).append(kTakers);
  edit("udp://127.0.0.1:6100", "srt://:9000?streamid=tv2/match-b&open=1");
  EXPECT_THAT([&] { run(); }, refuses("cannot both have port 9000"));
}

TEST_F(PlanTest, TheExampleHasSixtySitesThatEachCallRelaysNearAndFar) {
  Document document(LOCKSTEP_SOURCE_DIR "/examples/tournament.toml");
  const Plan plan = read_plan(document);
  roll_out(plan, {admitting_key, [&](const std::string& host) { return hosts / host / "node"; }},
           now, Writing::kFiles);
  std::set<std::string> sites;
  for (const PlannedHost& host : plan.hosts) {
    std::set<bool> near_and_far;
    for (const HostPort& place : node(host.name).join) {
      for (const PlannedHost& other : plan.hosts) {
        if (other.addresses == std::vector{place}) near_and_far.insert(other.region == host.region);
      }
    }
    EXPECT_EQ(near_and_far.size(), 2) << host.name;
    if (host.role == Role::kEdge) sites.insert(host.site);
  }
  EXPECT_EQ(sites.size(), 60);
  EXPECT_EQ(plan.feeds.size(), 4);
  EXPECT_THAT(plan.warnings, testing::IsEmpty());
}

}  // namespace
}  // namespace lockstep
