from keelhaul.backends.inlet import PlainInlet

Inlet = PlainInlet
