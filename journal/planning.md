# Planning

`keelhaul plan` replays traces of recent jobs through the real router.
