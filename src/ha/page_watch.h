#pragma once

#include "ha/awaited_client.h"

namespace tenure::ha {

// No definition but libvirt's says whether free huge pages are room for its guest. So this looks
// at the processes of this host's other guests, and keeps that among their facts. It never returns.
Task<> watch_pages(AwaitedClient& client);

}  // namespace tenure::ha
