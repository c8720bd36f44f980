use blindcast_format::{Epoch, SigningKey};
use blindcast_keys::{DecodeError, DelegatedTitle, Link, RootSecret};
use data_encoding::BASE64URL_NOPAD;
use proptest::{
    prelude::*,
    sample::Index,
    test_runner::{Config, RngSeed, TestRunner},
};

use crate::{Film, create_owner};

#[test]
fn link_and_delegated_title_survive_their_text_forms() {
    let film = Film::encrypt(&create_owner(), Epoch(0));
    let link = film.issue_link(&[0, 1], Some(&[0, 2]));
    let url = link.to_url("https://films.example/player/");
    for text in [format!("{}\r\n {}\n", &url[..78], &url[78..]), link.to_fragment()] {
        assert_eq!(text.parse(), Ok(link.clone()));
    }
    for length in 0..url.len() {
        assert!(url[..length].parse::<Link>().is_err());
    }
    let expected = DecodeError::UnsupportedVersion { type_name: "link", actual: 3, latest: 2 };
    assert_eq!("#Aw".parse::<Link>(), Err(expected));
    let title_id = film.issuer.header.get_title_id();
    for text in [title_id.to_string(), format!("https://films.example/?title={title_id}")] {
        assert_eq!(text.parse::<Link>(), Err(DecodeError::NotALink));
    }
    let delegate = SigningKey::from_seed(&[5; 32]).get_public_key();
    let title = DelegatedTitle::create(&create_owner(), &film.issuer.header, delegate, None);
    assert_eq!(title.to_text().parse(), Ok(title));
}

#[test]
fn debug_output_holds_no_key() {
    let film = Film::encrypt(&create_owner(), Epoch(0));
    let (link, owner) = (film.issue_link(&[0], Some(&[0])), create_owner());
    let output = format!("{link:?} {:?} {owner:?}", film.issuer);
    let root_keys = [owner.expose_bytes(), film.issuer.title_key.expose_bytes()];
    for key in link.grant.expose_keys().into_iter().chain(root_keys) {
        assert!(!output.contains(&format!("{key:?}")) && !output.contains(&hex::encode(&key[..4])));
    }
}

#[test]
fn mutated_link_yields_right_plaintext_or_an_error() {
    let film = Film::encrypt(&create_owner(), Epoch(0));
    let link = film.issue_link(&[0, 3], Some(&[1]));
    let (granted, original) = (
        film.list_decrypted(&link),
        BASE64URL_NOPAD.decode(link.to_fragment().as_bytes()).unwrap(),
    );
    let config = Config {
        cases: 10_000,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    };
    let mutations = prop::collection::vec(any::<(Index, u8)>(), 1..4);
    let result = TestRunner::new(config).run(&mutations, |mutations| {
        let mut bytes = original.clone();
        mutations.iter().for_each(|(index, value)| *index.get_mut(&mut bytes) = *value);
        if let Ok(link) = BASE64URL_NOPAD.encode(&bytes).parse::<Link>() {
            prop_assert!(film.list_decrypted(&link).iter().all(|chunk| granted.contains(chunk)));
            prop_assert!(link.grant.list_ranges(&film.issuer.header).len() <= 2);
        }
        Ok(())
    });
    result.unwrap();
}

#[test]
fn recovery_code_tolerates_transcription_and_detects_every_wrong_character() {
    let code = create_owner().to_recovery_code();
    let transcribed = code.to_lowercase().replace('-', " ").replace('0', "O").replace('1', "l");
    assert_eq!(RootSecret::from_recovery_code(&transcribed), Ok(create_owner()));
    let file_content = format!("\u{feff}{}\r\n", code.as_str());
    assert_eq!(RootSecret::from_recovery_code(&file_content), Ok(create_owner()));
    for (index, original) in code.char_indices().filter(|(_, character)| *character != '-') {
        assert!(RootSecret::from_recovery_code(&code[..index]).is_err());
        for character in
            "0123456789ABCDEFGHJKMNPQRSTVWXYZ".chars().filter(|other| *other != original)
        {
            let mistyped = format!("{}{character}{}", &code[..index], &code[index + 1..]);
            assert!(RootSecret::from_recovery_code(&mistyped).is_err());
        }
    }
}
