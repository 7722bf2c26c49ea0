// journal/bugs/R272.md

#include "sim/stories/frozen_strays.h"

namespace tenure::sim {
namespace {

TEST(FrozenStray, OutlastsLeaveInAClusterThatRequiresWwids) {
  freeze_a_host_on_young_snapshots(false);
}

}  // namespace
}  // namespace tenure::sim
