#include "app/console/state_file.h"

#include <gmock/gmock.h>

#include "lab/deploy/work_folder.h"

namespace lockstep {
namespace {

using testing::HasSubstr;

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
