# Why sessions ended late

On 24 fresh open worlds, 302 of 339 late sessions lost most of their time to slow decoding on a crowded server.
A turn now pays for the delay that it causes the other streams, and an undated conversation aims at 2.8 run times.
