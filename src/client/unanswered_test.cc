#include "client/unanswered.h"

#include <gtest/gtest.h>

namespace tenure {
namespace {

std::string encoded(const wire::Request& request) {
  std::string bytes;
  wire::encode(request, bytes);
  return bytes;
}

// A613.
TEST(Unanswered, KeepsACancelForAsLongAsItsRequest) {
  const wire::Acquire acquire{.id = 1, .leases = {{"vm"}}};
  const wire::Cancel cancel{1};
  Unanswered unanswered;
  const auto resent = [&] {
    std::string bytes;
    unanswered.encode({}, bytes);
    return bytes;
  };
  for (const wire::Request& request : {wire::Request(acquire), {cancel}, {wire::Confirm{2}}})
    unanswered.add(request, encoded(request), {});
  unanswered.note(wire::Confirmed{2});
  EXPECT_EQ(resent(), encoded(acquire) + encoded(cancel));
  unanswered.note(wire::Decisions{1, 0, {{0, 7}}});
  EXPECT_EQ(resent(), "");
}

}  // namespace
}  // namespace tenure
