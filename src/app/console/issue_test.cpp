#include "app/console/issue.h"

#include <gmock/gmock.h>

#include <future>

#include "app/console/state_file.h"
#include "core/control/rights.h"
#include "lab/deploy/work_folder.h"

namespace lockstep {
namespace {

using testing::HasSubstr;

/// Gives a command to a node that answers with these, the last of them for good. Returns how often
/// it was asked.
size_t issue_to_node(const std::vector<Progress>& answers) {
  const lab::WorkFolder folder;
  LocalListener listener(folder.path());
  auto command = std::async(std::launch::async,
                            [&] { issue(folder.path(), {{.kind = RecordKind::kOffAir}}); });
  size_t asked = 0;
  while (command.wait_for(1ms) != std::future_status::ready) {
    listener.serve([&](const NodeCommand& request, const Reply& reply) {
      if (request.verb == Verb::kIssue) return reply(true, "");
      reply(true, text_of(encode_body(answers[std::min(asked++, answers.size() - 1)])));
    });
  }
  command.get();
  return asked;
}

TEST(Issue, IsDoneOnlyOnceItIsStoredAndAtASource) {
  EXPECT_EQ(
      issue_to_node({{}, {.is_stored = true}, {.is_stored = true, .has_reached_source = true}}), 3);
  EXPECT_THAT(
      [] { issue_to_node({{.disk_trouble = "the disk is full", .has_reached_source = true}}); },
      testing::ThrowsMessage<std::runtime_error>(HasSubstr("the disk is full")));
}

TEST(Issue, RightsThatFillSeveralAnswersAreReadWhole) {
  const Authority key{"cup"};
  const Rights table{.grants = {{"cup", std::vector<std::string>(3000, std::string(30, 'x'))}}};
  std::vector<ControlRecord> crossed;
  for (const Duration date : {1h, 2h, 3h}) {
    std::ranges::copy(table.sign_after({}, key, UtcTime{date}), std::back_inserter(crossed));
  }
  const lab::WorkFolder folder;
  LocalListener listener(folder.path());
  auto command = std::async(std::launch::async, ask_for_rights, folder.path());
  while (command.wait_for(1ms) != std::future_status::ready) {
    listener.serve([&](const NodeCommand& request, const Reply& reply) {
      reply(true, text_of(rights_answer(crossed, request)));
    });
  }
  EXPECT_TRUE(command.get() == crossed);
}

TEST(StateFile, CountsAContentAsStoredOnlyOnceItsWriteHasSucceeded) {
  const lab::WorkFolder folder;
  HelperThreads helpers;
  StateFile file(helpers, folder.path() / "state/controls", FileKind::kControls, "");
  file.save({}, Bytes{1});
  file.wait();
  EXPECT_THROW(file.save({}, std::nullopt), std::runtime_error);
  EXPECT_LT(file.last_stored(), file.last_taken());
  EXPECT_THAT(file.trouble(), HasSubstr("cannot write"));
  create_directory(folder.path() / "state");
  for (int turn = 0; turn < 2; ++turn) {
    file.wait();
    file.save({}, std::nullopt);
  }
  EXPECT_EQ(file.last_stored(), file.last_taken());
  EXPECT_EQ(file.read(), Bytes{1});
}

}  // namespace
}  // namespace lockstep
