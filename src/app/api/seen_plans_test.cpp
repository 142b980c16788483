#include "app/api/seen_plans.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>
#include <map>
#include <random>

#include "core/crypto/primitives.h"
#include "lab/deploy/work_folder.h"

namespace lockstep {
namespace {

class SeenPlansTest : public testing::Test {
 protected:
  std::string fetch(const std::string& token) { return seen.copy_for(token, stored); }
  bool send(const std::string& token, const std::string& text) {
    const PlanCopy copy = PlanCopy::read(text);
    if (!seen.may_replace(token, stored, copy)) return false;
    if (copy.text != stored) seen.note_applied(token, std::exchange(stored, copy.text), copy);
    return true;
  }

  lab::WorkFolder folder;
  SeenPlans seen{folder.path()};
  std::string stored = "rights = 1\n";
};

TEST_F(SeenPlansTest, ATokenThatHasThePlanToItselfSendsAnyText) {
  EXPECT_EQ(fetch("anna"), stored);
  EXPECT_TRUE(send("anna", "rights = 2\n"));
  EXPECT_EQ(fetch("anna"), "rights = 2\n");
  EXPECT_TRUE(send("anna", "rights = 1\n"));
}

TEST_F(SeenPlansTest, AnOldCopyIsRefusedThoughTheNewOneWasFetched) {
  const std::string old = fetch("anna");
  ASSERT_TRUE(send("bert", "rights = 2\n"));
  EXPECT_FALSE(send("carl", "rights = 3\n"));
  std::string fresh = fetch("anna");
  EXPECT_FALSE(send("anna", old));
  EXPECT_FALSE(send("anna", old + "oslo = 1\n"));
  EXPECT_TRUE(send("anna", fresh.replace(fresh.find("rights = 2"), 10, "rights = 1")));
  EXPECT_EQ(stored, old) << "a correction may arrive at the old bytes";
  EXPECT_TRUE(send("anna", fresh + "oslo = 1\n")) << "she goes on with her copy";
  EXPECT_FALSE(send("anna", old + "rome = 1\n"));
}

TEST_F(SeenPlansTest, APlanThatIsCopiedInIsSomeoneElsesChange) {
  seen.note_at_start(stored);
  stored = "made_from = 'abc'\nrights = 2\n";
  seen.note_at_start(stored);
  EXPECT_FALSE(send("carl", "rights = 3\n"));
  EXPECT_TRUE(send("carl", fetch("carl") + "oslo = 1\n"));
  EXPECT_EQ(stored, "rights = 2\noslo = 1\n");
}

TEST_F(SeenPlansTest, TheFileOfTheLastReleaseSaysWhoAppliedThePlan) {
  std::ofstream(folder.path() / "seen-plans.json") << fmt::format(
      R"({{"at the start": "00", "has changed": true, "last applied": "{0:02x}", "bert": "{0:02x}",
          "copies of bert": [[1]], "anna": "{0:02x}", "copies of anna": [[2], [1]]}})",
      fmt::join(digest_of(bytes_of(stored)), ""));
  EXPECT_FALSE(send("anna", "rights = 2\n"));
  EXPECT_TRUE(send("bert", "rights = 2\n"));
}

// Each edit adds a line, so a change is undone if the stored plan loses one.
TEST_F(SeenPlansTest, NoRandomCopyUndoesAnothersChangeAndEachFreshOneIsTaken) {
  std::minstd_rand random(std::hash<std::string>{}(stored));
  std::map<std::string, std::vector<std::string>> copies;
  std::map<std::string, std::string> authors;
  for (int step = 0; step < 300; ++step) {
    const std::string token = fmt::format("token-{}", random() % 3);
    std::vector<std::string>& own = copies[token];
    const bool is_fresh = own.empty() || random() % 3 == 0;
    if (is_fresh) own.push_back(fetch(token));
    const std::string line = fmt::format("line-{} = 1\n", step);
    const size_t age = is_fresh ? 0 : random() % std::min<size_t>(own.size(), 4);
    own.push_back(own.at(own.size() - 1 - age) + (random() % 4 > 0 ? line : ""));
    const std::string before = std::string(stored);
    ASSERT_TRUE(send(token, own.back()) || !is_fresh);
    for (const auto& [earlier, author] : authors) {
      ASSERT_TRUE(author == token || before.find(earlier) == std::string::npos ||
                  stored.find(earlier) != std::string::npos);
    }
    authors[line] = token;
  }
}

TEST(PlanCopy, FindsItsKeyWhereverALibraryHasWrittenIt) {
  for (const char* line : {"made_from = \"ab12\"\n", "  'made_from'='ab12' # note\r\n"}) {
    const PlanCopy copy = PlanCopy::read(fmt::format("# made_from\nname = 'cup'\n{}[feeds]", line));
    EXPECT_EQ(copy.made_from, "ab12");
    EXPECT_EQ(copy.text, "# made_from\nname = 'cup'\n[feeds]");
  }
  EXPECT_EQ(PlanCopy::read("made_from = 'ab12'").text, "");
}

}  // namespace
}  // namespace lockstep
