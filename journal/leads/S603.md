# S603. A protected loop device may get no flag if its holder has another

This is a lead, of rank 2. A tester saw it once on real processes, and it has no test.

One process held two protected loop devices as images, and released one. A stray process that opened it just then wrote for 6 s under the next host's lease.

By reading, `ImageDevices::of` takes any loop device that the holder has opened for one that may lie on the image. `ImageFlags::set` then sets no flag, since that other device is in use under a lease of its own.
So it needs a loop device that is itself an image. The fix would leave out of that check a loop device that is known not to lie on the image.
