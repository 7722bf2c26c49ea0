// Against a made-up /proc. scripts/test-san has the same faults on the real one.

#include "platform/disks/nfs_watch.h"

#include <gmock/gmock.h>

#include "platform/disks/test_sysfs.h"
#include "platform/test_support.h"

namespace tenure {
namespace {

class NfsWatchTest : public LoopTest {
 protected:
  NfsWatchTest() {
    proc_.put("mountinfo",
              "40 28 0:44 / /srv/images rw - nfs4 10.0.1.1:/images rw\n"
              "41 28 0:45 / /srv/the\\040locks rw - nfs4 10.0.2.1:/locks rw");
    show("tcp 740 1 1 0 0 7", "tcp 741 1 1 0 0 7", "tcp 742 1 1 0 0 7");
  }

  void show(const std::string& images, const std::string& first, const std::string& second) {
    proc_.put("mountstats",
              fmt::format("device 10.0.1.1:/images mounted on /srv/images with fstype nfs4\n"
                          "\txprt:\t{}\n"
                          "device 10.0.2.1:/locks mounted on /srv/the\\040locks with fstype nfs4\n"
                          "\tage:\t5\n\txprt:\t{}\n\txprt:\t{}\n"
                          "device proc mounted on /proc with fstype proc",
                          images, first, second));
  }

  const TestSysfs proc_{path("self")};
};

TEST_F(NfsWatchTest, SeesANewConnectionOnAnyTransportOfItsOwnMount) {
  const NfsWatch watch = NfsWatch::start(41, path("self")).value();
  show("tcp 740 1 2 0 0 9", "tcp 741 1 1 0 3 9", "tcp 742 1 1 0 3 9");
  EXPECT_FALSE(watch.has_reconnected());
  show("tcp 740 1 2 0 0 9", "tcp 741 1 1 0 3 9", "tcp 742 1 2 0 3 9");
  EXPECT_TRUE(watch.has_reconnected());
}

TEST_F(NfsWatchTest, RefusesAMountWhoseConnectionsItCannotSee) {
  EXPECT_THAT(NfsWatch::start(42, path("self")).error(), testing::HasSubstr("no connection"));
  show("udp 740 1 7 7", "", "");
  EXPECT_THAT(NfsWatch::start(40, path("self")).error(), testing::HasSubstr("over TCP"));
}

}  // namespace
}  // namespace tenure
